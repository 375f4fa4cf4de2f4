CREATE TABLE orders (
    id BIGINT PRIMARY KEY, note TEXT, paid BOOLEAN, price DECIMAL(10, 2), exact NUMERIC, weight DOUBLE PRECISION,
    day DATE, placed TIMESTAMP, seen TIMESTAMP(3), sent TIMESTAMPTZ, opens TIME, photo BYTEA, token UUID,
    extra JSONB, tags TEXT[], sizes INTEGER[]
);
