import org.nareva.client.GroupClient;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.FederationDirectory;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.GenerationClaim;
import org.nareva.protocol.v1.WitnessGrpc;

/** Makes each paused group of 0.3.0 write a snapshot, with commands that change nothing. */
void main(String[] arguments) throws Exception {
  var federation = new FederationDirectory(Path.of(arguments[0]));
  Duration timeout = Duration.ofMinutes(1);
  for (String groupId : List.of("national", "north", "south")) {
    boolean isNational = groupId.equals("national");
    var caller = isNational ? federation.loadOperator() : federation.loadNode("national-0");
    try (var client = new GroupClient(caller, groupId, List.of())) {
      for (int index = 0; index < 2100; index++) {
        try {
          if (isNational) {
            client.control(ControlRequest.newBuilder().setSetPaused(true).build(), timeout);
          } else {
            var claim = GenerationClaim.getDefaultInstance();
            client.callLeader(WitnessGrpc.getClaimGenerationMethod(), claim, timeout);
          }
        } catch (RefusedException _) {
          // Generation 0 is outdated.
        }
      }
    }
  }
}
