// Run by test_drivers.py, which has made the table `parcels` and the view `totals`.
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

public class Jdbc {
    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection("jdbc:postgresql://" + arguments[0] + "/deltrie?user=deltrie")) {
            assert connection.isValid(30);
            connection.setAutoCommit(false);
            var due = OffsetDateTime.parse("2027-01-04T09:30:00.25Z");
            var insert = connection.prepareStatement("INSERT INTO parcels VALUES (?, ?, ?, ?)");
            for (long id = 1; id <= 20; id++) {
                insert.setLong(1, id);
                insert.setString(2, "north");
                insert.setBigDecimal(3, BigDecimal.valueOf(id, 2));
                insert.setObject(4, due);
                insert.addBatch();
            }
            insert.executeBatch();
            connection.commit();

            // After its fifth run the driver prepares a statement on the server, and asks for binary answers.
            var find = connection.prepareStatement("SELECT price, due FROM parcels WHERE id = ?");
            for (int id = 1; id <= 10; id++) {
                find.setInt(1, id);
                var found = find.executeQuery();
                assert found.next() && found.getBigDecimal(1).equals(BigDecimal.valueOf(id, 2));
                assert found.getObject(2, OffsetDateTime.class).isEqual(due);
            }
            var pieces = connection.createStatement();
            pieces.setFetchSize(3);
            assert column(pieces.executeQuery("SELECT id FROM parcels"), "id").size() == 20;
            pieces.setFetchSize(1);
            var changes = pieces.executeQuery("SUBSCRIBE totals");
            assert changes.next() && changes.getLong("n") == 20;
            connection.commit();

            var catalog = connection.getMetaData();
            expect(catalog.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME", "parcels");
            expect(catalog.getColumns(null, "public", "parcels", "%"), "TYPE_NAME", "int8", "text", "numeric", "timestamptz");
            expect(catalog.getPrimaryKeys(null, "public", "parcels"), "COLUMN_NAME", "id");
            expect(catalog.getIndexInfo(null, "public", "parcels", false, false), "COLUMN_NAME", "id", "depot");
            expect(catalog.getImportedKeys(null, "public", "parcels"), "FK_NAME");
            assert catalog.getSQLKeywords().contains("vacuum");
            assert column(catalog.getTypeInfo(), "TYPE_NAME").contains("jsonb");
            expect(catalog.getSchemas(), "TABLE_SCHEM", "information_schema", "pg_catalog", "public", "system");
        }
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void expect(ResultSet rows, String name, String... expected) throws SQLException {
        var values = column(rows, name);
        assert values.equals(List.of(expected)) : values;
    }
}
