{{ config(materialized='materialized_view', indexes=[{'columns': ['customer']}]) }}
select customer, count(*) as orders from {{ source('public', 'orders') }} group by customer
