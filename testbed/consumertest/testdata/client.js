// Usage: client.js URL. Acknowledges the first row of a transaction, disconnects, and then prints the kind of each message
// until the second commit, which it acknowledges.
const {LogicalReplicationService, PgoutputPlugin} = require('pg-logical-replication');

async function readMessages(isLast) {
  const service = new LogicalReplicationService({connectionString: process.argv[2]}, {acknowledge: {auto: false, timeoutSeconds: 0}});
  const tags = [];
  let isDone = false;
  await new Promise((resolve, reject) => {
    service.on('error', reject);
    service.on('data', (lsn, message) => {
      if (!isDone) {
        tags.push(message.tag);
        if ((isDone = isLast(tags))) service.acknowledge(lsn).then(resolve, reject);
      }
    });
    service.subscribe(new PgoutputPlugin({protoVersion: 1, publicationNames: ['items']}), 'node').catch(reject);
  });
  await service.stop();
  return tags;
}

async function main() {
  await readMessages(tags => tags.includes('insert'));
  const tags = await readMessages(tags => tags.filter(tag => tag === 'commit').length === 2);
  console.log(tags.map(tag => tag[0].toUpperCase()).join(''));
}

main();
