package org.nareva.cli.enrolment;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.EnrolmentBatch;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.RosterRules;
import org.nareva.config.Settings;
import org.nareva.derivation.CalibrationForecast;
import org.nareva.protocol.Hashes;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "roster",
    description = "Sign the list of members with the offline root key, and publish it.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RosterCommand.Keygen.class,
      InspectCommand.class,
      RosterCommand.Sign.class,
      PublishRosterCommand.class
    })
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class RosterCommand {
  private RosterCommand() {}

  @Command(name = "keygen", description = "Create the root key, and print its public key.")
  static final class Keygen implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "A new file for the private key.")
    Path file;

    @Override
    public Integer call() throws IOException {
      RootKey root = RootKey.create(file);
      DurableFiles.syncCreated(file);
      spec.commandLine().getOut().println(Hashes.toHex(root.getPublicKey()));
      return ExitCode.OK;
    }
  }

  @Command(name = "sign", description = "Sign the first roster, or the next version of one.")
  static final class Sign implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(
        names = "--root-key",
        required = true,
        paramLabel = "FILE",
        description = "The root key.")
    Path rootKeyFile;

    @Option(
        names = "--new-root-key",
        paramLabel = "FILE",
        description = "A key from 'roster keygen' that replaces --root-key from this roster on.")
    @Nullable Path newRootKeyFile;

    @Option(names = "--from", paramLabel = "ROSTER", description = "The last published roster.")
    @Nullable Path previousFile;

    @Option(
        names = "--settings",
        paramLabel = "FILE",
        description =
            "A federation file, whose nodes are ignored. Default: the settings of --from.")
    @Nullable Path settingsFile;

    @Option(
        names = "--add",
        arity = "1..*",
        paramLabel = "REQUEST",
        description = "New members: their requests, or batches from 'enrol vouch'.")
    List<Path> additions = new ArrayList<>();

    @Option(
        names = "--replace",
        arity = "1..*",
        paramLabel = "REQUEST",
        description = "New keys or addresses for existing members.")
    List<Path> replacements = new ArrayList<>();

    @Option(
        names = "--move",
        arity = "1..*",
        paramLabel = "ID=REGION",
        description = "Sites that change their region, and keep their keys and spend.")
    Map<String, String> regionsBySite = new LinkedHashMap<>();

    @Option(
        names = "--organization",
        arity = "1..*",
        paramLabel = "ID=ORGANIZATION",
        description = "The permanent id of a site's hospital, which no other site id may have.")
    Map<String, String> organizationsBySite = new LinkedHashMap<>();

    @Option(
        names = "--standbys",
        arity = "1..*",
        paramLabel = "REGION=STANDBY,...",
        description =
            "The regions that serve REGION's sites while it is down, in order. None if empty.")
    Map<String, String> standbysByRegion = new LinkedHashMap<>();

    @Option(
        names = "--max-patients",
        arity = "1..*",
        paramLabel = "ID=COUNT",
        description =
            "The most patients that a site may have under the patient unit. It is public.")
    Map<String, Integer> maxPatientCountsBySite = new LinkedHashMap<>();

    @Option(
        names = "--revoke",
        arity = "1..*",
        paramLabel = "ID",
        description = "Members that lose their keys and keep their id, until --replace.")
    List<String> revokedIds = new ArrayList<>();

    @Option(
        names = "--remove",
        arity = "1..*",
        paramLabel = "ID",
        description = "Members that leave.")
    List<String> removedIds = new ArrayList<>();

    @Option(
        names = "--remove-region",
        arity = "1..*",
        paramLabel = "ID",
        description = "Regions that leave, with their replicas and sites.")
    List<String> removedRegionIds = new ArrayList<>();

    @Option(
        names = "--adopt-record",
        arity = "1..*",
        paramLabel = "HASH",
        description =
            "Records that a reseed may adopt although their national keys no longer count.")
    List<String> adoptableHashes = new ArrayList<>();

    @Option(
        names = "--emergency",
        description =
            "Have it take effect at once and without a national leader. That refuses a round in progress.")
    boolean isEmergency;

    @Option(
        names = {"-o", "--output"},
        required = true,
        paramLabel = "FILE",
        description = "A new file.")
    Path output;

    @Override
    public Integer call() throws IOException {
      RosterDraft draft = new RosterDraft(RootKey.load(rootKeyFile), previousFile);
      if (newRootKeyFile != null) {
        draft.rotateRootKey(RootKey.load(newRootKeyFile));
      }
      if (isEmergency) {
        draft.declareEmergency();
      }
      adoptableHashes.forEach(draft::allowAdoption);
      List<EnrolmentBatch> batches =
          additions.stream().filter(EnrolmentBatch::isBatchFile).map(EnrolmentBatch::read).toList();
      List<EnrolmentRequest> added =
          readRequests(
              additions.stream().filter(file -> !EnrolmentBatch.isBatchFile(file)).toList());
      List<EnrolmentRequest> replaced = readRequests(replacements);
      // First, so that a site can leave a region that the same roster removes.
      regionsBySite.forEach(draft::moveSite);
      removedIds.forEach(draft::removeMember);
      removedRegionIds.forEach(draft::removeRegion);
      added.forEach(draft::addMember);
      batches.forEach(draft::addBatch);
      maxPatientCountsBySite.forEach(draft::setMaxPatientCount);
      organizationsBySite.forEach(draft::setOrganization);
      standbysByRegion.forEach(
          (id, list) ->
              draft.setStandbys(
                  id, Splitter.on(',').omitEmptyStrings().trimResults().splitToList(list)));
      revokedIds.forEach(draft::revokeMember);
      replaced.forEach(draft::replaceMember);
      if (settingsFile != null) {
        draft.setSettingsFile(settingsFile);
      }
      Roster roster = draft.signRoster(output);
      DurableFiles.syncCreated(output);
      PrintWriter out = spec.commandLine().getOut();
      if (!added.isEmpty() || !replaced.isEmpty()) {
        printRequests(out, Stream.concat(added.stream(), replaced.stream()).toList());
      }
      batches.forEach(batch -> printBatch(out, batch));
      Settings settings = roster.getSettings();
      out.printf(
          "Signed roster %d of %s as %s: %d sites in %d regions; epsilon %s over %d rounds, min_sites %d.%n",
          roster.getVersion(),
          roster.getFederation(),
          output,
          roster.getSites().size(),
          roster.getRegionIds().size(),
          settings.budget().epsilon(),
          settings.budget().plannedRounds(),
          settings.minSites());
      printWarnings(out, roster);
      return ExitCode.OK;
    }
  }

  static void printWarnings(PrintWriter out, Roster roster) {
    for (String regionId : roster.getRegionIds()) {
      long siteCount = countUnrevoked(roster.getSites(regionId));
      if (siteCount < Roster.MIN_REGION_SITES) {
        out.printf(
            "Region %s has %d sites with keys, fewer than %d, so no round will include it.%n",
            regionId, siteCount, Roster.MIN_REGION_SITES);
      }
    }
    if (!RosterRules.canReachFloor(roster)) {
      out.println("privacy.min_sites exceeds the number of sites, so every round will be refused.");
    }
    Settings settings = roster.getSettings();
    if (roster.getVersion() == 1 && settings.records() != null && settings.budget().share() == 1) {
      out.println(
          "Training plans the whole cap. To leave some for queries, evaluations and other tasks, set privacy.share below 1 before it starts.");
    }
    CalibrationForecast.findWarning(roster).ifPresent(out::println);
  }

  private static long countUnrevoked(List<Member> members) {
    return members.stream().filter(member -> !member.isRevoked()).count();
  }

  private static List<EnrolmentRequest> readRequests(List<Path> files) {
    return files.stream().map(EnrolmentRequest::read).toList();
  }

  static void printBatch(PrintWriter out, EnrolmentBatch batch) {
    out.printf(
        "Batch of %d sites of region %s, with fingerprint %s%n",
        batch.requests().size(), batch.regionId(), batch.fingerprint());
  }

  static void printRequests(PrintWriter out, List<EnrolmentRequest> requests) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "ROLE", "GROUP", "WEIGHT", "ADDRESS", "FINGERPRINT"));
    for (EnrolmentRequest request : requests) {
      Member member = request.member();
      rows.add(
          List.of(
              member.id(),
              member.role().name(),
              member.group(),
              member.role() == Role.SITE ? Double.toString(member.weight()) : "",
              Objects.toString(member.apiAddress(), ""),
              request.fingerprint()));
    }
    Output.printTable(out, rows);
  }
}
