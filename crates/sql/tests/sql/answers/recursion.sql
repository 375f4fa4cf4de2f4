CREATE TABLE lanes (src INT, dst INT, km INT); CREATE TABLE boxes (id INT PRIMARY KEY, parent INT, name TEXT);
CREATE TABLE parts (whole TEXT, part TEXT, quantity NUMERIC(6, 2)); CREATE TABLE closed (depot INT)

INSERT INTO lanes VALUES (0, 1, 5), (1, 2, 1), (2, 1, 2), (2, 3, 7), (0, 3, 20), (3, 4, 1), (3, 4, 1), (4, NULL, 0), (7, 8, 1), (8, 7, 1);
INSERT INTO boxes VALUES (1, NULL, 'trailer'), (2, 1, 'pallet'), (3, 2, 'bag'), (4, 3, 'parcel'), (5, 3, 'letter'), (6, NULL, 'van');
INSERT INTO parts VALUES ('bike', 'wheel', 2), ('wheel', 'spoke', 32), ('wheel', 'grease', 0.25), ('bike', 'grease', 0.5)

DELETE FROM lanes WHERE src = 0 AND dst = 1; UPDATE boxes SET parent = 6 WHERE id = 3; INSERT INTO closed VALUES (4);
INSERT INTO parts VALUES ('spoke', 'steel', 0.01)

INSERT INTO lanes VALUES (4, 7, 3), (8, 2, 2), (4, 0, 9); DELETE FROM boxes WHERE id = 6; UPDATE closed SET depot = 8;
UPDATE parts SET quantity = 3 WHERE part = 'wheel'

UPDATE lanes SET src = dst, dst = src; UPDATE boxes SET parent = 2 WHERE id = 3; DELETE FROM parts WHERE whole = 'bike'

DELETE FROM lanes; DELETE FROM boxes
