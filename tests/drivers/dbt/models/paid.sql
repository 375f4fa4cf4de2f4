select * from {{ source('public', 'orders') }} where cents > 0
