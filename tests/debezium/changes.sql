INSERT INTO orders (id) VALUES (2), (3);
INSERT INTO orders VALUES (4, E'"é"\n\\', false, -0.01, -123456789012345678901234567890123456789012.50, 1e-7, '1969-12-31',
    '1969-12-31 23:59:59.999999', '1950-06-01 00:00:00.001', '2024-06-01 12:00:00.5+02', '23:59:59.999999', '\x',
    '00000000-0000-0000-0000-000000000000', '"text"', '{"a b",NULL,"NULL","\""}', '{}');
UPDATE orders SET price = 99999999.99, note = '' WHERE id = 2;
UPDATE orders SET id = 5 WHERE id = 1;
DELETE FROM orders WHERE id = 3;
INSERT INTO orders (id, note) VALUES (6, 'the end');
