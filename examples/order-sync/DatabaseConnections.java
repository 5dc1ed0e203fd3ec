import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;

/** Opens connections on which neither side waits for long after the other's machine has crashed. */
final class DatabaseConnections {
    /** A parameter socketTimeout of the JDBC URL replaces it. */
    private static final String SOCKET_TIMEOUT_SECONDS = "120";

    private DatabaseConnections() {}

    static Connection openConnection(String jdbcUrl) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("socketTimeout", SOCKET_TIMEOUT_SECONDS);
        Connection database = DriverManager.getConnection(jdbcUrl, properties);
        try (Statement statement = database.createStatement()) {
            // By default, the server keeps the session of a crashed machine, and its locks, for over two hours.
            statement.execute("""
                    SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 2; SET tcp_keepalives_count = 5;
                    SET tcp_user_timeout = 15000""");
        }
        return database;
    }
}
