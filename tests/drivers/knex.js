// Migrates, uses and rolls back a schema with knex, and prints what it saw as JSON. The argument is the database's URL.
const knex = require("knex")({ client: "pg", connection: process.argv[2] });

const migrations = {
  create: {
    up: (knex) =>
      knex.schema
        .createTable("users", (table) => {
          table.increments();
          table.string("name", 40).notNullable().unique().comment("shown to others");
          table.enu("role", ["guest", "staff"]).defaultTo("guest");
          table.jsonb("profile");
          table.timestamps(true, true);
        })
        .createTable("posts", (table) => {
          table.uuid("id").primary().defaultTo(knex.fn.uuid());
          table.integer("user_id").references("users.id").onDelete("CASCADE").index();
          table.decimal("score", 8, 2);
        }),
    down: (knex) => knex.schema.dropTable("posts").dropTable("users"),
  },
  change: {
    up: (knex) =>
      knex.schema.alterTable("posts", (table) => {
        table.boolean("draft").notNullable().defaultTo(false);
        table.bigInteger("user_id").alter();
        table.renameColumn("score", "stars");
      }),
    down: (knex) => knex.schema.alterTable("posts", (table) => table.dropColumn("draft")),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};

async function main() {
  const seen = { migrated: await knex.migrate.latest({ migrationSource }) };
  seen.users = await knex("users").insert([{ name: "ada", profile: { city: "Oslo" } }, { name: "bo" }], ["id", "role"]);
  await knex.transaction((transaction) => transaction("posts").insert([{ user_id: 1, stars: 1.5 }, { user_id: 1, stars: 2 }]));
  await knex("users").insert({ id: 2, name: "bea" }).onConflict("id").merge();
  seen.stars = await knex("users").leftJoin("posts", "users.id", "user_id").select("name").sum("stars").groupBy("name").orderBy("name");
  seen.inOslo = await knex("users").whereJsonSupersetOf("profile", { city: "Oslo" }).pluck("name");
  seen.column = await knex("users").columnInfo("name");
  seen.hasDraft = await knex.schema.hasColumn("posts", "draft");
  await knex.migrate.rollback({ migrationSource });
  seen.hasUsers = await knex.schema.hasTable("users");
  console.log(JSON.stringify(seen));
}

main().finally(() => knex.destroy());
