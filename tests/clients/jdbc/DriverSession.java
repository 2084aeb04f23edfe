import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;
import org.postgresql.PGConnection;

/** Prints what a JDBC client observes. The argument is a URL; the password is in PGPASSWORD. */
public final class DriverSession {
  private static final int ROW_COUNT = 3000;
  private static final String INSERT = "INSERT INTO orders (token, day, amount) VALUES (?, ?, ?)";

  public static void main(String[] arguments) throws Exception {
    try (Connection connection =
        DriverManager.getConnection(arguments[0], "postgres", System.getenv("PGPASSWORD"))) {
      connection.createStatement().execute(
          "CREATE TABLE orders (id serial PRIMARY KEY, token uuid, day date NOT NULL,"
              + " amount numeric(10, 2), note varchar(20) DEFAULT 'none')");
      connection.setAutoCommit(false);
      insertBatch(connection);
      updateBatch(connection);
      rollBackFailedBatch(connection);
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(
          "COPY orders (id, day) FROM STDIN (FORMAT csv)", new StringReader("-1,2024-02-29\n"));
      updateResultSet(connection);
      connection.commit();
      fetchInPortions(connection);
      repeatPreparedQuery(connection);
      printMetadata(connection);
    }
  }

  private static void insertBatch(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement(INSERT);
    for (int index = 0; index < ROW_COUNT; ++index) {
      insert.setObject(1, new UUID(index, index));
      insert.setObject(2, LocalDate.of(2024, 1, 1).plusDays(index % 50));
      insert.setBigDecimal(3, index % 9 == 0 ? null : BigDecimal.valueOf(index, 2));
      insert.addBatch();
    }
    System.out.println("inserted " + insert.executeBatch().length);
    PreparedStatement keyed = connection.prepareStatement(
        "INSERT INTO orders (day) VALUES ('2025-01-01')", Statement.RETURN_GENERATED_KEYS);
    keyed.executeUpdate();
    printRows("generated", keyed.getGeneratedKeys(), "id", "note");
  }

  private static void updateBatch(Connection connection) throws SQLException {
    PreparedStatement update =
        connection.prepareStatement("UPDATE orders SET amount = amount + 1 WHERE id <= ?");
    for (int id : new int[] {0, 1, 2, 3, 5, 8, 13, 21}) {
      update.setInt(1, id);
      update.addBatch();
    }
    System.out.println("updated " + Arrays.toString(update.executeBatch()));
  }

  private static void rollBackFailedBatch(Connection connection) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    Statement statement = connection.createStatement();
    statement.addBatch("INSERT INTO orders (id, day) VALUES (-5, '2024-01-01')");
    statement.addBatch("INSERT INTO orders (id, day) VALUES (5, '2024-01-01')");
    try {
      statement.executeBatch();
    } catch (BatchUpdateException error) {
      System.out.println("failed " + error.getSQLState());
      connection.rollback(savepoint);
    }
  }

  private static void updateResultSet(Connection connection) throws SQLException {
    ResultSet rows = connection
        .createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE)
        .executeQuery("SELECT id, note FROM orders WHERE id < 3 ORDER BY id");
    rows.last();
    rows.updateString("note", "edited");
    rows.updateRow();
  }

  /** Other statements of the transaction run while the portal is suspended. */
  private static void fetchInPortions(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(500);
    ResultSet rows = statement.executeQuery("SELECT * FROM orders ORDER BY id");
    rows.next();
    connection.createStatement().execute("DELETE FROM orders WHERE id > 2000");
    printRows("portals", connection.createStatement().executeQuery(
        "SELECT count(*) FROM pg_cursors WHERE statement LIKE 'SELECT * FROM orders%'"), "count");
    printRows("fetched", rows, "id", "token", "day", "amount", "note");
    statement.setMaxRows(2);
    printRows("limited", statement.executeQuery("SELECT id FROM orders ORDER BY 1 DESC"), "id");
  }

  /** The driver switches to a named statement and binary results at the fifth execution. */
  private static void repeatPreparedQuery(Connection connection) throws SQLException {
    PreparedStatement query = connection.prepareStatement(
        "SELECT max(day) AS day, avg(amount) FROM orders WHERE day < ? AND id = ANY (?)");
    for (int index = 0; index < 14; ++index) {
      query.setObject(1, LocalDate.of(2024, 1, 1).plusDays(index));
      query.setArray(2, connection.createArrayOf("int4", new Integer[] {2, index, null}));
      printRows("prepared", query.executeQuery(), "day", "avg");
    }
  }

  private static void printMetadata(Connection connection) throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    String schema = connection.getSchema();
    printRows("table", metadata.getTables(null, schema, "%", null), "TABLE_NAME", "TABLE_TYPE");
    printRows("column", metadata.getColumns(null, schema, "orders", "%"), "COLUMN_NAME",
        "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE", "IS_AUTOINCREMENT");
    printRows("key", metadata.getPrimaryKeys(null, schema, "orders"), "COLUMN_NAME", "PK_NAME");
    printRows("index", metadata.getIndexInfo(null, schema, "orders", false, true), "INDEX_NAME");
    // The driver finds these from the table OID and column number in the row description.
    ResultSetMetaData columns = connection
        .prepareStatement("SELECT a.id, b.day, b.amount FROM orders a JOIN orders b USING (token)")
        .getMetaData();
    for (int column = 1; column <= columns.getColumnCount(); ++column) {
      System.out.println("result " + columns.getTableName(column) + " "
          + columns.isNullable(column) + " " + columns.getScale(column));
    }
  }

  private static void printRows(String label, ResultSet rows, String... columns)
      throws SQLException {
    while (rows.next()) {
      StringBuilder line = new StringBuilder(label);
      for (String column : columns) line.append(' ').append(rows.getString(column));
      System.out.println(line);
    }
  }
}
