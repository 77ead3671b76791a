package org.nareva.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.SpendRecord;

/**
 * A site's client of the region that its current roster names. When a roster moves the site or
 * recreates its region, calls to the previous region fail with {@link UnavailableException} at
 * their next retry.
 */
public final class RegionClient implements Upstream {

  private final NodeConfig config;

  private GroupClient client;
  private boolean closed;

  public RegionClient(NodeConfig config) {
    this.config = config;
    client = new GroupClient(config, config.getSelf().group(), List.of());
  }

  @Override
  public void subscribe(Subscriber subscriber) throws InterruptedException {
    getClient().subscribe(subscriber);
  }

  @Override
  public SpendRecord getSpend(ByteString nonce) throws InterruptedException {
    return getClient().getSpend(nonce);
  }

  @Override
  public long requestGrant(GrantRequest request) throws InterruptedException {
    return getClient().requestGrant(request);
  }

  @Override
  public boolean uploadTrial(long size, Duration timeout) throws InterruptedException {
    return getClient().uploadTrial(size, timeout);
  }

  @Override
  public Receipt deliver(Offer offer, Path payload) throws IOException, InterruptedException {
    return getClient().deliver(offer, payload);
  }

  @Override
  public void download(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    getClient().download(blob, offset, sink);
  }

  @Override
  public void downloadAsReader(BlobRef blob, long offset, Sink sink)
      throws IOException, InterruptedException {
    getClient().downloadAsReader(blob, offset, sink);
  }

  @Override
  public synchronized void close() {
    closed = true;

    client.close();
  }

  private synchronized GroupClient getClient() {
    String currentId = config.getSelf().group();
    if (!closed && client.isObsolete() && config.getRoster().getRegionIds().contains(currentId)) {
      client.close();
      client = new GroupClient(config, currentId, List.of());
    }
    return client;
  }
}
