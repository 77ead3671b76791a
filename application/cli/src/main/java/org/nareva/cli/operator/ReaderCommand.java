package org.nareva.cli.operator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.cli.common.ReadApiOptions;
import org.nareva.client.ReaderSession;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderList;
import org.nareva.config.ReaderScope;
import org.nareva.config.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "reader",
    description = "Add, list and revoke the readers of the dashboard and the models.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ReaderCommand.Add.class,
      ReaderCommand.ListReaders.class,
      ReaderCommand.Revoke.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReaderCommand {
  private static final String ACTIVE = "active";

  private ReaderCommand() {}

  private static String describeState(ReaderList list, ReaderChange addition, Roster roster) {
    if (list.isRevoked(addition.entry().getTokenHash())) {
      return "revoked";
    }
    return addition.isAuthorizedBy(roster) ? ACTIVE : "unauthorized";
  }

  @Command(
      name = "add",
      description = "Add a reader, and print its token, which is stored nowhere.")
  static final class Add implements Callable<Integer> {
    private static final int TOKEN_BYTE_COUNT = 32;
    private static final int MIN_TOKEN_LENGTH = 16;

    @Spec CommandSpec spec;
    @Mixin ClientOptions options;

    @Parameters(index = "1", paramLabel = "NAME", description = "Names the reader in logs.")
    String name;

    @Option(
        names = "--scope",
        required = true,
        split = ",",
        paramLabel = "SCOPE",
        description = "status (the dashboard and the metrics), models, or both.")
    List<String> scopeNames;

    @Option(
        names = "--token-file",
        paramLabel = "FILE",
        description = "Import this token, and print none.")
    @Nullable Path tokenFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<ReaderScope> scopes = scopeNames.stream().map(Add::parseScope).toList();
      String token = tokenFile == null ? generateToken() : ReadApiOptions.readToken(tokenFile);
      ConfigException.require(
          token.length() >= MIN_TOKEN_LENGTH,
          "the token in --token-file must have at least %d characters",
          MIN_TOKEN_LENGTH);
      NodeConfig operator = options.loadOperatorConfig();
      ReaderChange addition =
          ReaderChange.signAddition(operator, name, token, scopes, Instant.now());
      try (var session = new ReaderSession(operator, options.getTimeout())) {
        requireNew(session.fetchList(), addition.entry().getTokenHash(), operator.getRoster());
        if (session.countHolders() < Roster.KEY_THRESHOLD) {
          throw new IllegalStateException(
              "%d key holders answered, but %d must store a reader; nothing was added"
                  .formatted(session.countHolders(), Roster.KEY_THRESHOLD));
        }
        ReaderSession.Confirmation confirmation = session.publishChanges(List.of(addition));
        if (!confirmation.isDurable()) {
          throw new IllegalStateException(
              "%d key holders stored the reader, but %d must; if 'nareva reader list' shows it, revoke it, and then add it again"
                  .formatted(confirmation.holderCount(), Roster.KEY_THRESHOLD));
        }
        List<String> missingIds = confirmation.missingIds();
        if (tokenFile == null) {
          spec.commandLine().getOut().println(token);
        }
        PrintWriter err = spec.commandLine().getErr();
        err.printf("Added reader %s.%n", name);
        if (!missingIds.isEmpty()) {
          err.printf(
              "These replicas did not confirm, and get it from the others: %s.%n",
              String.join(", ", missingIds));
        }
      }
      return ExitCode.OK;
    }

    private void requireNew(ReaderList list, ByteString tokenHash, Roster roster) {
      List<ReaderChange> additions = list.listAdditions();
      ConfigException.require(
          additions.size() < ReaderList.MAX_READER_COUNT,
          "the federation has had %d readers, which is the limit",
          ReaderList.MAX_READER_COUNT);
      ConfigException.require(
          additions.stream()
              .filter(each -> each.getName().equalsIgnoreCase(name))
              .noneMatch(each -> describeState(list, each, roster).equals(ACTIVE)),
          "reader %s exists; revoke it first, or choose another name",
          name);
      ConfigException.require(
          !list.hasToken(tokenHash), "a reader has or had this token; omit --token-file");
    }

    private static ReaderScope parseScope(String text) {
      return Arrays.stream(ReaderScope.values())
          .filter(scope -> scope.name().equalsIgnoreCase(text.strip()))
          .findAny()
          .orElseThrow(
              () -> new IllegalArgumentException("--scope must be status or models, not " + text));
    }

    /** The prefix lets a secret scanner recognize the token. */
    private static String generateToken() {
      byte[] bytes = new byte[TOKEN_BYTE_COUNT];
      new SecureRandom().nextBytes(bytes);
      return "nareva_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
  }

  @Command(name = "list", description = "Show every reader, with its scopes and state.")
  static final class ListReaders implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin ClientOptions options;

    @Override
    public Integer call() throws InterruptedException {
      NodeConfig operator = options.loadOperatorConfig();
      try (var session = new ReaderSession(operator, options.getTimeout())) {
        ReaderList list = session.fetchList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "SCOPES", "ADDED", "STATE"));
        for (ReaderChange addition : list.listAdditions()) {
          long seconds =
              Math.clamp(addition.entry().getTime(), 0, CertificateExpiry.NEVER.getEpochSecond());
          rows.add(
              List.of(
                  addition.getName(),
                  addition.listScopes().stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(",")),
                  LocalDate.ofInstant(Instant.ofEpochSecond(seconds), ZoneOffset.UTC).toString(),
                  describeState(list, addition, operator.getRoster())));
        }
        Output.printTable(spec.commandLine().getOut(), rows);
        if (!session.listSilentIds().isEmpty()) {
          spec.commandLine()
              .getErr()
              .printf(
                  "These replicas did not answer: %s.%n",
                  String.join(", ", session.listSilentIds()));
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "revoke", description = "Revoke a reader's token for ever, on every replica.")
  static final class Revoke implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin ClientOptions options;

    @Parameters(index = "1", paramLabel = "NAME", description = "As in 'reader list'.")
    String name;

    @Override
    public Integer call() throws InterruptedException {
      NodeConfig operator = options.loadOperatorConfig();
      try (var session = new ReaderSession(operator, options.getTimeout())) {
        ReaderList list = session.fetchList();
        List<ReaderChange> known =
            list.listChanges().stream()
                .filter(each -> each.getName().equalsIgnoreCase(name))
                .toList();
        ConfigException.require(
            !known.isEmpty(), "no server that answered has a reader \"%s\"", name);
        // A repeated command only sends the existing revocations again.
        List<ReaderChange> revocations = new ArrayList<>();
        for (ReaderChange change : known) {
          if (change.entry().getIsRevocation()) {
            revocations.add(change);
          } else if (!list.isRevoked(change.entry().getTokenHash())) {
            revocations.add(change.signRevocation(operator, Instant.now()));
          }
        }
        ReaderSession.Confirmation confirmation = session.publishChanges(revocations);
        List<String> missingIds = confirmation.missingIds();
        if (!missingIds.isEmpty()) {
          throw new IllegalStateException(
              "%d of %d replicas have revoked %s, but these may accept its token until they reach one of those: %s; repeat this command to check"
                  .formatted(
                      session.getReplicaCount() - missingIds.size(),
                      session.getReplicaCount(),
                      name,
                      String.join(", ", missingIds)));
        }
        if (!confirmation.isDurable()) {
          throw new IllegalStateException(
              "every replica refuses %s, but %d key holders store that, and %d must so that no restore undoes it; repeat this command"
                  .formatted(name, confirmation.holderCount(), Roster.KEY_THRESHOLD));
        }
        spec.commandLine()
            .getOut()
            .printf("Revoked reader %s on all %d replicas.%n", name, session.getReplicaCount());
      }
      return ExitCode.OK;
    }
  }
}
