shop:
  target: test
  outputs:
    test:
      type: postgres
      host: "{{ env_var('PGHOST') }}"
      port: "{{ env_var('PGPORT') | int }}"
      user: deltrie
      password: ""
      dbname: deltrie
      schema: marts
      threads: 4
