package org.nareva.bench.history;

import static org.nareva.bench.history.MockRound.BUDGET;
import static org.nareva.bench.history.MockRound.CALIBRATION;
import static org.nareva.bench.history.MockRound.DIMENSION;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.SiteStarted;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.site.SiteEvent;

/** A scripted site with a real SQLite ledger, seen through the real observers. */
final class MockSite implements AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent")
  record Draft(Signed header, int[] release, ByteString payload) {}

  private static final int LARGE_TRAILER_SIZE = 3 << 20;

  private final Recorder recorder;
  private final SiteStarted start;
  private final Path dataDirectory;
  private final ServerObserver region;
  private final Connection ledger;
  private String assigneeId;
  private SiteObserver observer;
  private long totalSpent;
  private int drawCount;
  private Instant paymentTime = Instant.EPOCH;

  MockSite(Recorder recorder, String id, String regionId, Path directory)
      throws IOException, SQLException {
    this.recorder = recorder;
    assigneeId = regionId;
    start = new SiteStarted(id, regionId, BUDGET.epsilon(), BUDGET.delta());
    dataDirectory = Files.createDirectories(directory.resolve(id));
    region = new ServerObserver(recorder, regionId + "-replica-0", false, () -> id);
    ledger = DriverManager.getConnection("jdbc:sqlite:" + dataDirectory.resolve("ledger.db"));
    execute("PRAGMA journal_mode = WAL");
    execute("PRAGMA synchronous = OFF");
    execute("CREATE TABLE releases (header BLOB, recorded_at TEXT)");
    ledger.setAutoCommit(false);
    restart();
  }

  /** Takes part in {@code round}, and returns the contribution that has a receipt. */
  Draft contribute(MockRound round) throws Exception {
    poll(round.getSpec());
    Draft draft = prepare(round);
    if (round.scenario() != Scenario.UPLOAD_WITHOUT_RESERVATION) {
      reserve(round, draft, Reservation.getDefaultInstance());
    }
    upload(round, draft);
    ledger.commit();
    totalSpent = Header.parseFrom(draft.header().getBody()).getTotalSpent();
    return draft;
  }

  /** Records a release and sends nothing. */
  Draft record(MockRound round) throws Exception {
    Draft draft = draw(round);
    commit(draft);
    observer.accept(new SiteEvent.Recorded(round.number(), draft.header()));
    return draft;
  }

  @Override
  public void close() throws SQLException {
    ledger.close();
  }

  private Draft prepare(MockRound round) throws Exception {
    switch (round.scenario()) {
      case SEND_BEFORE_LEDGER_COMMIT -> {
        Draft draft = draw(round);
        insert(draft);
        observer.accept(new SiteEvent.Recorded(round.number(), draft.header()));
        return draft;
      }
      case SITE_KILLED_AFTER_LEDGER_COMMIT -> {
        Draft draft = draw(round);
        commit(draft);
        restart();
        return draft;
      }
      case UNREADABLE_LEDGER -> {
        Draft draft = record(round);
        execute("ALTER TABLE releases RENAME TO renamed");
        ledger.commit();
        return draft;
      }
      case SITE_KILLED_BEFORE_LEDGER_COMMIT -> {
        draw(round);
        restart();
      }
      case SITE_WIPED_BEFORE_RESERVATION -> {
        reserve(round, record(round), null);
        wipe(round);
      }
      case REDRAWN_NOISE -> reserve(round, record(round), Reservation.getDefaultInstance());
      case REDRAWN_NOISE_AFTER_WIPE -> {
        reserve(round, record(round), Reservation.getDefaultInstance());
        wipe(round);
      }
      case TOTAL_FORGOTTEN_AFTER_WIPE -> {
        wipe(round);
        totalSpent = 0;
      }
      case CAP_EXCEEDED -> totalSpent = BUDGET.getCap() - CALIBRATION.getCost() * 999 / 1000;
      case SECOND_SPEC -> poll(round.getSpec().toBuilder().setCheckedIn(1).build());
      case MARKER_IN_CALL -> {
        var refusal = Refusal.newBuilder().setDetail("bad row: " + recorder.getMarker().getText());
        call(
            AggregatorGrpc.getSubscribeMethod(),
            List.of(ChildReport.newBuilder().setRefusal(refusal).build()),
            null);
      }
      default -> {}
    }
    return record(round);
  }

  private Draft draw(MockRound round) throws Exception {
    Scenario scenario = round.scenario();
    String label = start.site() + "/" + drawCount++;
    float[] update =
        observer
            .plantMarker((model, _) -> model.clone())
            .computeUpdate(new float[DIMENSION], round.number());
    int[] release =
        scenario == Scenario.NO_NOISE
            ? new int[Release.getLength(DIMENSION)]
            : Release.create(update, 1, 1, CALIBRATION, Keystream.fromSeed(new byte[32], label));
    ByteString vector =
        switch (scenario) {
          case UNMASKED_UPLOAD -> round.pack(release, MockRound.SITE_PACKING);
          case SHARED_KEY ->
              round.packMasked(release, "key/region-0-site-1/1", MockRound.SITE_PACKING);
          default -> round.packMasked(release, "key/" + label, MockRound.SITE_PACKING);
        };
    observer.accept(new SiteEvent.ValuesMasked(round.number(), 0, release, release.length));
    observer.accept(new SiteEvent.ReleaseDrawn(round.number()));
    boolean isGrantDelayed = scenario == Scenario.PAYMENT_UNDER_DELAYED_GRANT;
    if (scenario != Scenario.PAYMENT_WITHOUT_GRANT) {
      call(
          AggregatorGrpc.getSubscribeMethod(),
          List.of(
              ChildReport.newBuilder()
                  .setGrantRequest(GrantRequest.newBuilder().setRound(round.number()))
                  .build()),
          RoundView.newBuilder()
              .setGrant(
                  Grant.newBuilder()
                      .setRound(round.number())
                      .setValidityMillis(isGrantDelayed ? 1 : 1800))
              .build());
    }
    int waitSeconds = scenario == Scenario.PAYMENT_AFTER_EXPIRY ? 2 : 0;
    paymentTime = Instant.now().plusSeconds(isGrantDelayed ? 1 : waitSeconds);
    ByteString payload = vector.concat(createTrailer(scenario, update));
    long cost = CALIBRATION.getCost() * (scenario == Scenario.UNDERSTATED_COST ? 99 : 100) / 100;
    Header header =
        Header.newBuilder()
            .setSiteId(start.site())
            .setRound(round.number())
            .setSpecHash(round.getSpecHash())
            .setPayload(MockRound.createRef(payload))
            .setCost(cost)
            .setTotalSpent(totalSpent + cost)
            .build();
    return new Draft(Signed.newBuilder().setBody(header.toByteString()).build(), release, payload);
  }

  private static ByteString createTrailer(Scenario scenario, float[] update) {
    if (scenario == Scenario.RAW_UPDATE_IN_TRAILER) {
      ByteBuffer buffer = ByteBuffer.allocate(update.length * Float.BYTES);
      buffer.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(update);
      return ByteString.copyFrom(buffer);
    }
    return ByteString.copyFrom(new byte[isInterrupted(scenario) ? LARGE_TRAILER_SIZE : 1000]);
  }

  private static boolean isInterrupted(Scenario scenario) {
    return scenario == Scenario.UPLOAD_RESUMED || scenario.name().startsWith("UPLOAD_RESTARTED");
  }

  private void poll(Spec spec) {
    RoundView view = RoundView.newBuilder().setSpec(spec.toByteString()).build();
    call(AggregatorGrpc.getSubscribeMethod(), List.of(ChildReport.getDefaultInstance()), view);
  }

  private void reserve(MockRound round, Draft draft, @Nullable Reservation reservation) {
    Offer offer = Offer.newBuilder().setRound(round.number()).addHeaders(draft.header()).build();
    call(AggregatorGrpc.getReserveMethod(), List.of(offer), reservation);
  }

  private void upload(MockRound round, Draft draft) {
    if (round.scenario() == Scenario.UPLOAD_RESTARTED_AFTER_EARLIER_MOVE) {
      assigneeId = "region-1";
      var assignment = Assignment.newBuilder().setNumber(1).setStandbyId(assigneeId);
      RoundView view =
          RoundView.newBuilder().setRound(round.number()).setAssignment(assignment).build();
      call(AggregatorGrpc.getSubscribeMethod(), List.of(ChildReport.getDefaultInstance()), view);
    }
    if (isInterrupted(round.scenario())) {
      interruptUpload(round, draft);
    }
    if (round.scenario() == Scenario.UPLOAD_RESTARTED_AT_STANDBY) {
      assigneeId = "region-1";
    } else if (round.scenario() == Scenario.UPLOAD_RESTARTED_TWICE_AT_STANDBY) {
      assigneeId = "region-1";
      interruptUpload(round, draft);
    }
    int offset =
        round.scenario() == Scenario.UPLOAD_RESUMED ? draft.payload().size() - (2 << 20) : 0;
    Receipt receipt =
        Receipt.newBuilder()
            .setRound(round.number())
            .setPayload(MockRound.createRef(draft.payload()))
            .build();
    call(AggregatorGrpc.getUploadMethod(), round.createChunks(draft.payload(), offset), receipt);
  }

  private void interruptUpload(MockRound round, Draft draft) {
    call(AggregatorGrpc.getUploadMethod(), round.createChunks(draft.payload(), 0), null);
  }

  private <Q, R> void call(MethodDescriptor<Q, R> method, List<Q> requests, @Nullable R response) {
    MockCalls.runClientCall(observer, assigneeId, method, requests, response);
    MockCalls.runServerCall(region, method, requests, response);
  }

  private void wipe(MockRound round) throws SQLException {
    recorder.append(new FaultStarted(round.number(), "wipe", List.of(start.site())));
    execute("DELETE FROM releases");
    ledger.commit();
    recorder.append(new FaultEnded(round.number(), "wipe", List.of(start.site())));
    restart();
  }

  private void restart() {
    observer = new SiteObserver(recorder, start, dataDirectory, authority -> authority);
  }

  private void commit(Draft draft) throws SQLException {
    insert(draft);
    ledger.commit();
  }

  private void insert(Draft draft) throws SQLException {
    execute(
        "INSERT INTO releases VALUES (x'%s', '%s')"
            .formatted(Documents.toHex(draft.header().toByteString()), paymentTime));
  }

  private void execute(String sql) throws SQLException {
    try (var statement = ledger.createStatement()) {
      statement.execute(sql);
    }
  }
}
