import org.nareva.client.GroupClient;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.FederationDirectory;
import org.nareva.protocol.v1.CheckInRequest;

/** Makes each group of an old release write a snapshot: it logs even a refused check-in. */
void main(String[] arguments) throws Exception {
  var federation = new FederationDirectory(Path.of(arguments[0]));
  var callerIds =
      Map.of("national", "north-replica-0", "north", "north-site-0", "south", "south-site-0");
  var results = new ArrayList<Future<?>>();
  try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
    callerIds.forEach(
        (groupId, callerId) -> {
          var client = new GroupClient(federation.loadNode(callerId), groupId, List.of());
          results.add(executor.submit(() -> sendCheckIns(client)));
        });
  }
  for (Future<?> result : results) {
    result.get();
  }
}

Void sendCheckIns(GroupClient client) throws InterruptedException {
  try (client) {
    for (int index = 0; index < 2100; index++) {
      try {
        client.checkIn(CheckInRequest.newBuilder().setRound(1).build());
      } catch (RefusedException _) {
        // Round 1 has ended.
      }
    }
  }
  return null;
}
