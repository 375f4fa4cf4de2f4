CREATE TABLE region (r_regionkey INTEGER PRIMARY KEY, r_name TEXT NOT NULL, r_comment TEXT);
CREATE TABLE nation (n_nationkey INTEGER PRIMARY KEY, n_name TEXT NOT NULL, n_regionkey INTEGER NOT NULL, n_comment TEXT);
CREATE TABLE supplier (s_suppkey INTEGER PRIMARY KEY, s_name TEXT NOT NULL, s_address TEXT NOT NULL,
    s_nationkey INTEGER NOT NULL, s_phone TEXT NOT NULL, s_acctbal DECIMAL(15, 2) NOT NULL, s_comment TEXT NOT NULL);
CREATE TABLE customer (c_custkey INTEGER PRIMARY KEY, c_name TEXT NOT NULL, c_address TEXT NOT NULL,
    c_nationkey INTEGER NOT NULL, c_phone TEXT NOT NULL, c_acctbal DECIMAL(15, 2) NOT NULL, c_mktsegment TEXT NOT NULL,
    c_comment TEXT NOT NULL);
CREATE TABLE part (p_partkey INTEGER PRIMARY KEY, p_name TEXT NOT NULL, p_mfgr TEXT NOT NULL, p_brand TEXT NOT NULL,
    p_type TEXT NOT NULL, p_size INTEGER NOT NULL, p_container TEXT NOT NULL, p_retailprice DECIMAL(15, 2) NOT NULL,
    p_comment TEXT NOT NULL);
CREATE TABLE partsupp (ps_partkey INTEGER NOT NULL, ps_suppkey INTEGER NOT NULL, ps_availqty INTEGER NOT NULL,
    ps_supplycost DECIMAL(15, 2) NOT NULL, ps_comment TEXT NOT NULL);
CREATE TABLE orders (o_orderkey BIGINT PRIMARY KEY, o_custkey INTEGER NOT NULL, o_orderstatus TEXT NOT NULL,
    o_totalprice DECIMAL(15, 2) NOT NULL, o_orderdate DATE NOT NULL, o_orderpriority TEXT NOT NULL, o_clerk TEXT NOT NULL,
    o_shippriority INTEGER NOT NULL, o_comment TEXT NOT NULL);
CREATE TABLE lineitem (l_orderkey BIGINT, l_partkey INTEGER NOT NULL, l_suppkey INTEGER NOT NULL, l_linenumber INTEGER,
    l_quantity DECIMAL(15, 2) NOT NULL, l_extendedprice DECIMAL(15, 2) NOT NULL, l_discount DECIMAL(15, 2) NOT NULL,
    l_tax DECIMAL(15, 2) NOT NULL, l_returnflag TEXT NOT NULL, l_linestatus TEXT NOT NULL, l_shipdate DATE NOT NULL,
    l_commitdate DATE NOT NULL, l_receiptdate DATE NOT NULL, l_shipinstruct TEXT NOT NULL, l_shipmode TEXT NOT NULL,
    l_comment TEXT NOT NULL, PRIMARY KEY (l_orderkey, l_linenumber))

UPDATE lineitem SET l_quantity = l_quantity + 30, l_discount = 0.06, l_shipdate = l_shipdate - 40 WHERE l_orderkey % 11 = 0;
DELETE FROM orders WHERE o_orderkey % 13 = 0 OR o_custkey % 17 = 0;
UPDATE customer SET c_nationkey = 6 + c_custkey % 2, c_mktsegment = 'BUILDING' WHERE c_custkey % 5 = 0;
UPDATE supplier SET s_nationkey = CASE s_suppkey % 4 WHEN 0 THEN 20 WHEN 1 THEN 3 WHEN 2 THEN 7 ELSE 2 END WHERE s_suppkey < 25;
UPDATE supplier SET s_comment = 'Customer has Complaints' WHERE s_suppkey % 9 = 0;
UPDATE part SET p_brand = 'Brand#23', p_container = 'MED BOX', p_size = 5 WHERE p_partkey % 29 = 0;
UPDATE part SET p_type = 'LARGE BRASS', p_size = 15 WHERE p_partkey % 31 = 0;
INSERT INTO partsupp SELECT ps_partkey, ps_suppkey, 1, ps_supplycost / 2, '' FROM partsupp WHERE ps_partkey % 62 = 0

UPDATE nation SET n_regionkey = (n_regionkey + 1) % 5 WHERE n_nationkey % 3 = 1;
UPDATE region SET r_name = 'ASIA' WHERE r_regionkey = 0;
DELETE FROM lineitem WHERE l_linenumber = 2 AND l_orderkey % 3 = 0;
DELETE FROM partsupp WHERE ps_availqty = 1 OR ps_suppkey = 6;
DELETE FROM supplier WHERE s_suppkey % 10 = 4;
DELETE FROM part WHERE p_partkey % 58 = 0;
DELETE FROM customer WHERE c_acctbal > 9000;
INSERT INTO orders SELECT DISTINCT l_orderkey, 10, 'F', 1000, DATE '1995-03-01', '1-URGENT', '', 0, '' FROM lineitem WHERE l_orderkey % 26 = 0
