sources:
  - name: public
    tables:
      - name: orders
models:
  - name: paid
    description: The orders that cost something.
    config:
      persist_docs: { relation: true, columns: true }
    columns:
      - name: id
        description: That of the order.
        data_tests: [unique, not_null]
      - name: customer
        data_tests:
          - relationships:
              arguments: { to: "ref('customers')", field: id }
