"""Usage: client.py DSN. Creates a slot, and prints the kind of each message until the second commit, which it confirms."""
import sys

import psycopg2
import psycopg2.extras


def main(dsn: str) -> None:
    cursor = psycopg2.connect(dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection).cursor()
    cursor.create_replication_slot("psycopg2", output_plugin="pgoutput")
    cursor.start_replication("psycopg2", options={"proto_version": "1", "publication_names": "items"})
    kinds: list[str] = []

    def consume_message(message: psycopg2.extras.ReplicationMessage) -> None:
        kinds.append(chr(message.payload[0]))
        if kinds.count("C") == 2:
            cursor.send_feedback(flush_lsn=message.data_start, force=True)
            raise psycopg2.extras.StopReplication

    try:
        cursor.consume_stream(consume_message)
    except psycopg2.extras.StopReplication:
        print("".join(kinds))


main(sys.argv[1])
