package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.ClientInterceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SpendRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's client of the group that serves its region: the region's own, or a standby. It follows
 * the highest assignment that it has seen, and each call continues at the new assignee.
 *
 * <p>When a roster moves the site or recreates its region, calls continue at that region's group.
 */
public final class RegionClient implements Upstream {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionClient.class);

  @FunctionalInterface
  private interface Call<T, E extends Exception> {
    T sendTo(GroupClient client) throws E, InterruptedException;
  }

  private final NodeConfig config;
  private final List<ClientInterceptor> interceptors;
  private String regionId;
  private long round;
  private Assignment assignment = Assignment.getDefaultInstance();
  private GroupClient client;
  private boolean closed;

  public RegionClient(NodeConfig config) {
    this(config, List.of());
  }

  public RegionClient(NodeConfig config, List<ClientInterceptor> interceptors) {
    this.config = config;
    this.interceptors = interceptors;
    regionId = config.getSelf().group();
    client = new GroupClient(config, regionId, interceptors);
  }

  /** Passes on only the assignee's views. Those of another group only name the assignee. */
  @Override
  public void subscribe(Subscriber subscriber) throws InterruptedException {
    try (var search =
        new AssignmentSearch(config, interceptors, this::getClient, this::followAssignment)) {
      callAssignee(
          group -> {
            group.subscribe(
                new Subscriber() {
                  @Override
                  public ChildReport takeReport() throws InterruptedException {
                    ChildReport report = subscriber.takeReport();
                    search.recordReport(report);
                    return report;
                  }

                  @Override
                  public boolean hasNewReport() {
                    return subscriber.hasNewReport();
                  }

                  @Override
                  public void handleView(RoundView view) throws InterruptedException {
                    search.recordView(view);
                    if (group.isObsolete()) {
                      // Closes the former group's client, whose leader may keep this stream open.
                      var _ = getClient();
                    } else {
                      followAssignment(view.getRound(), view.getAssignment());
                    }
                    if (view.getRound() == 0 || isAssignee(group, view.getAssignment())) {
                      subscriber.handleView(view);
                    }
                  }
                });
            return group;
          });
    }
  }

  @Override
  public SpendRecord getSpend(ByteString nonce) throws InterruptedException {
    return callAssignee(group -> group.getSpend(nonce));
  }

  @Override
  public boolean uploadTrial(long size, Duration timeout) throws InterruptedException {
    return getClient().uploadTrial(size, timeout);
  }

  @Override
  public long uploadProbe(long size, Duration timeout) throws InterruptedException {
    return getClient().uploadProbe(size, timeout);
  }

  @Override
  public TransferMonitor.Watch watchLinks() {
    return getClient().watchLinks();
  }

  @Override
  public Receipt deliver(Offer offer, Path payload) throws IOException, InterruptedException {
    return callAssignee(group -> group.deliver(offer, payload));
  }

  @Override
  public void download(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    var nextOffset = new AtomicLong(offset);
    callAssignee(
        group -> {
          group.download(blob, nextOffset.get(), countBytes(sink, nextOffset));
          return group;
        });
  }

  @Override
  public void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    var nextOffset = new AtomicLong(offset);
    callAssignee(
        group -> {
          group.downloadAsReader(blob, nextOffset.get(), countBytes(sink, nextOffset));
          return group;
        });
  }

  @Override
  public synchronized void close() {
    closed = true;
    client.close();
  }

  private boolean isAssignee(GroupClient group, Assignment candidate) {
    String standbyId = candidate.getStandbyId();
    return group.getGroupId().equals(standbyId.isEmpty() ? config.getSelf().group() : standbyId);
  }

  private static Sink countBytes(Sink sink, AtomicLong nextOffset) {
    return data -> {
      nextOffset.addAndGet(data.remaining());
      sink.accept(data);
    };
  }

  /** A move closes the former assignee's client, which ends its calls. */
  @CanIgnoreReturnValue
  private <T, E extends Exception> T callAssignee(Call<T, E> call) throws E, InterruptedException {
    while (true) {
      GroupClient group = getClient();
      try {
        return call.sendTo(group);
      } catch (UnavailableException failure) {
        if (getClient().equals(group)) {
          throw failure;
        }
      }
    }
  }

  private synchronized void followAssignment(long nextRound, Assignment next) {
    if (nextRound > round || (nextRound == round && next.getNumber() > assignment.getNumber())) {
      round = nextRound;
      assignment = next;
      var _ = getClient();
    }
  }

  private synchronized GroupClient getClient() {
    List<String> hostIds = config.getRoster().getHostIds(config.getSelf().group());
    if (closed || hostIds.isEmpty()) {
      return client;
    }
    if (!regionId.equals(hostIds.getFirst())) {
      regionId = hostIds.getFirst();
      round = 0;
      assignment = Assignment.getDefaultInstance();
    }
    String groupId =
        hostIds.contains(assignment.getStandbyId()) ? assignment.getStandbyId() : regionId;
    if (client.isObsolete() || !groupId.equals(client.getGroupId())) {
      LOGGER.info("{} is served by group {} from now on", config.getSelf().id(), groupId);
      client.close();
      client = new GroupClient(config, groupId, interceptors);
    }
    return client;
  }
}
