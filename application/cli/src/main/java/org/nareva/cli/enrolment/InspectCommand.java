package org.nareva.cli.enrolment;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.EnrolmentBatch;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterFiles;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.RosterMember;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "inspect", description = "Show rosters, and verify and show signing requests.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InspectCommand implements Runnable {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Rosters, signing requests or batches.")
  List<Path> files;

  @Option(names = "--root-public-key", paramLabel = "HEX", description = "Verify rosters with it.")
  @Nullable String rootPublicKey;

  @Override
  public void run() {
    PrintWriter out = spec.commandLine().getOut();
    List<EnrolmentRequest> requests = new ArrayList<>();
    for (Path file : files) {
      if (EnrolmentBatch.isBatchFile(file)) {
        EnrolmentBatch batch = EnrolmentBatch.read(file);
        RosterCommand.printRequests(out, batch.requests());
        RosterCommand.printBatch(out, batch);
        continue;
      }
      RosterFiles.readUnverified(file)
          .ifPresentOrElse(
              roster -> printRoster(out, roster, describeSignature(file)),
              () -> requests.add(EnrolmentRequest.read(file)));
    }
    if (!requests.isEmpty()) {
      RosterCommand.printRequests(out, requests);
    }
  }

  private String describeSignature(Path file) {
    if (rootPublicKey == null) {
      return "NOT VERIFIED; give --root-public-key";
    }
    Roster roster = RosterFiles.load(file, RootKey.parsePublicKey(rootPublicKey));
    return "valid, by " + Hashes.toHex(roster.getRootPublicKeys().getLast());
  }

  private static void printRoster(PrintWriter out, RosterDocument roster, String signature) {
    Output.printTable(
        out,
        List.of(
            List.of("Roster", roster.getVersion() + " of " + roster.getFederation()),
            List.of("Signature", signature),
            List.of("Settings", roster.getSettingsJson())));
    out.println();
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "ROLE", "GROUP", "WEIGHT", "ADDRESS", "KEYS FROM"));
    for (RosterMember member : roster.getMembersList()) {

      rows.add(
          List.of(
              member.getId(),
              member.getRole(),
              member.getGroup(),
              member.getWeight() == 0 ? "" : Double.toString(member.getWeight()),
              member.getApiAddress(),
              member.getKeyOrigin()));
    }
    Output.printTable(out, rows);
  }
}
