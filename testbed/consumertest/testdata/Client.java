import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationConnection;
import org.postgresql.replication.PGReplicationStream;

/** Usage: Client URL. Creates a slot, and prints the kind of each message until the second commit, which it confirms. */
public class Client {
    public static void main(String[] arguments) throws Exception {
        Properties properties = new Properties();
        properties.setProperty("replication", "database");
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("assumeMinServerVersion", "15");
        try (Connection connection = DriverManager.getConnection(arguments[0], properties)) {
            PGReplicationConnection replication = connection.unwrap(PGConnection.class).getReplicationAPI();
            replication.createReplicationSlot().logical().withSlotName("pgjdbc").withOutputPlugin("pgoutput").make();
            PGReplicationStream stream = replication.replicationStream().logical().withSlotName("pgjdbc")
                .withSlotOption("proto_version", 1).withSlotOption("publication_names", "items").start();
            for (int commitCount = 0; commitCount < 2; ) {
                ByteBuffer message = stream.read();
                char kind = (char) message.get();
                System.out.print(kind);
                commitCount += kind == 'C' ? 1 : 0;
            }
            stream.setFlushedLSN(stream.getLastReceiveLSN());
            stream.forceUpdateStatus();
            stream.close();
        }
    }
}
