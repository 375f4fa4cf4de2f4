-- One of everything that pg_dump must carry.
CREATE SCHEMA shop;
CREATE TYPE mood AS ENUM ('sad', 'ok');
CREATE DOMAIN code AS VARCHAR(5) DEFAULT 'none' CHECK (VALUE <> '');
CREATE SEQUENCE shop.tickets START 100 INCREMENT 5;
CREATE TABLE users (
    id SERIAL PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE, mood mood DEFAULT 'ok', tags TEXT[], profile JSONB, code code
);
CREATE TABLE shop."Orders" (
    id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    buyer INT REFERENCES users ON DELETE CASCADE,
    cents NUMERIC(10, 2) CHECK (cents >= 0),
    doubled NUMERIC GENERATED ALWAYS AS (cents * 2) STORED,
    placed TIMESTAMPTZ NOT NULL DEFAULT now()
);
CREATE TABLE log (line TEXT, bytes BYTEA);
CREATE INDEX by_buyer ON shop."Orders" (buyer);
INSERT INTO users (name, tags, profile, code) VALUES ('ada', '{a,"b c"}', '{"k": [1]}', 'x'), ('o''hara', NULL, NULL, NULL);
INSERT INTO shop."Orders" (buyer, cents) VALUES (1, 1.5), (1, 200), (2, 300);
INSERT INTO log VALUES (E'a\tb\n', '\x00ff'), ('twice', NULL), ('twice', NULL);
CREATE VIEW shop.big AS SELECT buyer, cents FROM shop."Orders" WHERE cents > 100;
CREATE MATERIALIZED VIEW totals AS
SELECT name, sum(cents) AS cents FROM users JOIN shop.big ON buyer = id WHERE mood = 'ok' GROUP BY name;
CREATE INDEX by_name ON totals (name);
