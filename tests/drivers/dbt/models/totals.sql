{{ config(materialized='table', indexes=[{'columns': ['name']}]) }}
select name, sum(cents) as cents from {{ ref('paid') }} join {{ ref('customers') }} c on c.id = customer group by name
