import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Usage: Capture RELAY_URL PUBLISHER_URL. Issues the kinds of statement that Debezium's source has: for a new slot and its snapshot,
 * for a restart at a stored offset, and for dropping the slot. Prints the results.
 */
public class Capture {
    public static void main(String[] arguments) throws Exception {
        String replicationUrl = arguments[0] + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=9.4";
        try (Connection ordinary = DriverManager.getConnection(arguments[0]); Connection publisher = DriverManager.getConnection(arguments[1])) {
            LogSequenceNumber offset;
            try (Connection replication = DriverManager.getConnection(replicationUrl)) {
                Statement command = replication.createStatement();
                command.execute("SHOW statement_timeout;");
                command.execute("SET statement_timeout = 90000;");
                command.execute("SELECT puballtables FROM pg_publication WHERE pubname = 'items'");
                ResultSet slot = queryRow(replication, "CREATE_REPLICATION_SLOT \"capture\"  LOGICAL pgoutput ( FAILOVER )");
                for (int id = 1; id <= 2; id++) {
                    publisher.createStatement().execute("INSERT INTO item VALUES (" + id + "); SELECT pg_logical_emit_message(true, 'outbox', 'event')");
                }
                ordinary.setAutoCommit(false);
                ordinary.createStatement().execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; \nSET TRANSACTION SNAPSHOT '" + slot.getString("snapshot_name") + "';");
                System.out.println("snapshot rows " + queryRow(ordinary, "SELECT count(*) FROM item").getLong(1));
                ordinary.setAutoCommit(true);
                queryRow(replication, "IDENTIFY_SYSTEM");
                offset = printTransaction(replication, LogSequenceNumber.valueOf(slot.getString("consistent_point")));
            }
            try (Connection replication = DriverManager.getConnection(replicationUrl)) {
                replication.createStatement().execute("SELECT pg_replication_slot_advance('capture', '" + offset.asString() + "')");
                PreparedStatement query = ordinary.prepareStatement("select * from pg_replication_slots where slot_name = ? and database = ? and plugin = ?");
                query.setString(1, "capture");
                query.setString(2, ordinary.getCatalog());
                query.setString(3, "pgoutput");
                ResultSet slot = query.executeQuery();
                System.out.println("advanced " + (slot.next() && offset.asString().equals(slot.getString("confirmed_flush_lsn")) && slot.getString("restart_lsn") != null));
                printTransaction(replication, offset);
            }
            ordinary.createStatement().execute("select pg_drop_replication_slot('capture')");
        }
    }

    private static ResultSet queryRow(Connection connection, String sql) throws Exception {
        ResultSet result = connection.createStatement().executeQuery(sql);
        result.next();
        return result;
    }

    /** Prints the kinds of the next transaction's messages, and returns the LSN of its Commit message. */
    private static LogSequenceNumber printTransaction(Connection replication, LogSequenceNumber start) throws Exception {
        PGReplicationStream stream = replication.unwrap(PGConnection.class).getReplicationAPI().replicationStream().logical()
            .withSlotName("\"capture\"").withStartPosition(start)
            .withSlotOption("proto_version", 1).withSlotOption("publication_names", "items").withSlotOption("messages", true).start();
        for (char kind = 0; kind != 'C'; System.out.print(kind)) {
            ByteBuffer message = stream.read();
            kind = (char) message.get();
        }
        System.out.println();
        LogSequenceNumber commitLsn = stream.getLastReceiveLSN();
        stream.close();
        return commitLsn;
    }
}
