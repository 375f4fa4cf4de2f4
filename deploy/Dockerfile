# From the top of the repository:  docker build -f deploy/Dockerfile -t deltrie .
#
# How far this is tested: the image has never been built. Its cargo command was run on Debian 12, and the binary needs
# no library that the second image lacks.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p deltrie

FROM debian:bookworm-slim
RUN useradd --uid 7400 deltrie && install -d -o deltrie /data
COPY --from=build /source/target/release/deltrie /usr/local/bin/
USER 7400
ENV DELTRIE_DIR=/data DELTRIE_LISTEN_EVERYWHERE=true
VOLUME /data
# Postgres, Flight, HTTP, and other nodes.
EXPOSE 7400-7403
ENTRYPOINT ["deltrie"]
CMD ["node"]
