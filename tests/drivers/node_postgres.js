// Run by test_drivers.py, which has made the table `parcels` and the view `totals`.
const assert = require("assert");
const { Client, Query } = require("pg");

async function main() {
  const client = new Client(`postgresql://deltrie@${process.argv[2]}/deltrie`);
  await client.connect();
  const due = new Date("2027-01-04T09:30:00.250Z");
  await client.query("BEGIN");
  await client.query("INSERT INTO parcels VALUES ($1, $2, $3, $4), ($5, $2, NULL, NULL)", [1, "north", 1.5, due, 2]);
  await client.query("COMMIT");
  const found = await client.query({ name: "find", text: "SELECT * FROM parcels WHERE id = $1", values: [1] });
  assert.deepStrictEqual(found.rows, [{ id: "1", depot: "north", price: "1.50", due }]);
  await assert.rejects(client.query("SELECT * FROM missing"), { code: "42P01" });

  const subscription = client.query(new Query("SUBSCRIBE totals"));
  const { _diff, depot, n } = await new Promise((resolve, reject) => subscription.once("row", resolve).on("error", reject));
  assert.deepStrictEqual([_diff, depot, n], ["1", "north", "2"]);
  await client.end();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
