CREATE TABLE person (id BIGINT NOT NULL, name TEXT NOT NULL, email_address TEXT NOT NULL, credit_card TEXT NOT NULL,
    city TEXT NOT NULL, state TEXT NOT NULL, date_time TIMESTAMP NOT NULL, extra TEXT NOT NULL) WITH (key = 'id');
CREATE TABLE auction (id BIGINT NOT NULL, item_name TEXT NOT NULL, description TEXT NOT NULL, initial_bid BIGINT NOT NULL,
    reserve BIGINT NOT NULL, date_time TIMESTAMP NOT NULL, expires TIMESTAMP NOT NULL, seller BIGINT NOT NULL,
    category BIGINT NOT NULL, extra TEXT NOT NULL) WITH (key = 'id');
CREATE TABLE bid (auction BIGINT NOT NULL, bidder BIGINT NOT NULL, price BIGINT NOT NULL, channel TEXT NOT NULL,
    url TEXT NOT NULL, date_time TIMESTAMP NOT NULL, extra TEXT NOT NULL) WITH (key = 'auction')

-- q0: every bid
SELECT auction, bidder, price, date_time, extra FROM bid

-- q1: currency conversion
SELECT auction, bidder, 0.908 * price AS price, date_time, extra FROM bid

-- q2: selection
SELECT auction, price FROM bid WHERE mod(auction, 123) = 0

-- q3: local item suggestion
SELECT p.name, p.city, p.state, a.id FROM auction a JOIN person p ON a.seller = p.id
WHERE a.category = 10 AND p.state IN ('or', 'id', 'ca')

-- q4: average price for a category
SELECT category, avg(final) FROM (
    SELECT max(b.price) AS final, a.category FROM auction a, bid b
    WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires GROUP BY a.id, a.category) q
GROUP BY category

-- q5: hot items
WITH counts AS (
    SELECT auction, window_start, count(*) AS num FROM HOP(bid, date_time, INTERVAL '2' SECOND, INTERVAL '10' SECOND)
    GROUP BY auction, window_start)
SELECT auction, num FROM counts JOIN (SELECT window_start, max(num) AS most FROM counts GROUP BY window_start) m
ON counts.window_start = m.window_start AND num >= most

-- q6: average selling price of a seller's last ten auctions
SELECT seller, avg(final) FROM (
    SELECT a.seller, max(b.price) AS final, row_number() OVER (PARTITION BY a.seller ORDER BY a.expires DESC, a.id) AS n
    FROM auction a, bid b WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires
    GROUP BY a.id, a.seller, a.expires) q
WHERE n <= 10 GROUP BY seller

-- q7: highest bid
SELECT b.auction, b.price, b.bidder, b.date_time, b.extra FROM bid b JOIN (
    SELECT max(price) AS highest, window_end FROM TUMBLE(bid, date_time, INTERVAL '10' SECOND) GROUP BY window_end) w
ON b.price = w.highest WHERE b.date_time BETWEEN w.window_end - INTERVAL '10' SECOND AND w.window_end

-- q8: new users who open auctions
SELECT p.id, p.name, p.window_start
FROM (SELECT DISTINCT id, name, window_start FROM TUMBLE(person, date_time, INTERVAL '10' SECOND)) p
JOIN (SELECT DISTINCT seller, window_start FROM TUMBLE(auction, date_time, INTERVAL '10' SECOND)) a
ON p.id = a.seller AND p.window_start = a.window_start

-- q9: winning bids
SELECT id, item_name, description, initial_bid, reserve, date_time, expires, seller, category, bidder, price, bid_time FROM (
    SELECT a.*, b.bidder, b.price, b.date_time AS bid_time,
        row_number() OVER (PARTITION BY a.id ORDER BY b.price DESC, b.date_time, b.bidder) AS n
    FROM auction a, bid b WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires) q
WHERE n <= 1

-- q10: bids by day and minute
SELECT auction, bidder, price, date_time, extra, to_char(date_time, 'YYYY-MM-DD') AS day, to_char(date_time, 'HH24:MI') AS at
FROM bid

-- q11: user sessions
SELECT bidder, count(*) AS bids, window_start, window_end FROM SESSION(bid, date_time, INTERVAL '10' SECOND, bidder)
GROUP BY bidder, window_start, window_end

-- q13: join with a side input
SELECT auction, bidder, price, date_time, side.value FROM bid
JOIN (SELECT n AS key, n::text AS value FROM generate_series(0, 9999) s (n)) side ON mod(auction, 10000) = side.key

-- q14: calculation
SELECT auction, bidder, 0.908 * price AS price,
    CASE WHEN extract(hour FROM date_time) BETWEEN 8 AND 18 THEN 'dayTime'
        WHEN extract(hour FROM date_time) <= 6 OR extract(hour FROM date_time) >= 20 THEN 'nightTime'
        ELSE 'otherTime' END AS kind,
    date_time, extra, length(extra) - length(replace(extra, 'c', '')) AS c_counts
FROM bid WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000

-- q15: bidding statistics
SELECT to_char(date_time, 'YYYY-MM-DD') AS day, {statistics} FROM bid GROUP BY 1

-- q16: channel statistics
SELECT channel, to_char(date_time, 'YYYY-MM-DD') AS day, max(to_char(date_time, 'HH24:MI')) AS at, {statistics}
FROM bid GROUP BY 1, 2

-- q17: auction statistics
SELECT auction, to_char(date_time, 'YYYY-MM-DD') AS day, count(*) AS bids, count(*) FILTER (WHERE price < 10000) AS low,
    count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle, count(*) FILTER (WHERE price >= 1000000) AS high,
    min(price), max(price), avg(price), sum(price)
FROM bid GROUP BY 1, 2

-- q18: last bid of each bidder in each auction
SELECT auction, bidder, price, channel, url, date_time, extra FROM (
    SELECT *, row_number() OVER (PARTITION BY bidder, auction ORDER BY date_time DESC, price, extra) AS n FROM bid) q
WHERE n <= 1

-- q19: top ten bids of each auction
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, date_time, extra) AS n FROM bid) q
WHERE n <= 10

-- q20: bids with their auctions
SELECT auction, bidder, price, channel, url, b.date_time, b.extra, item_name, description, initial_bid, reserve,
    a.date_time AS opened, expires, seller, category, a.extra AS auction_extra
FROM bid b JOIN auction a ON b.auction = a.id WHERE a.category = 10

-- q21: channel ids
SELECT auction, bidder, price, channel,
    CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
        ELSE (regexp_match(url, '(&|^)channel_id=([^&]*)'))[2] END AS channel_id
FROM bid
WHERE (regexp_match(url, '(&|^)channel_id=([^&]*)'))[2] IS NOT NULL OR lower(channel) IN ('apple', 'google', 'facebook', 'baidu')

-- q22: directories of the URL
SELECT auction, bidder, price, channel, split_part(url, '/', 4) AS dir1, split_part(url, '/', 5) AS dir2,
    split_part(url, '/', 6) AS dir3
FROM bid
