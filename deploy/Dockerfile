# `image`, beside this file, gathers the program and its libraries, and builds this.

FROM scratch
COPY root /
COPY --chown=7400:7400 data /data
USER 7400:7400
ENV DELTRIE_DIR=/data DELTRIE_LISTEN_EVERYWHERE=true
VOLUME /data
# Postgres, Flight, HTTP, and other nodes.
EXPOSE 7400-7403
ENTRYPOINT ["/deltrie"]
CMD ["node"]
