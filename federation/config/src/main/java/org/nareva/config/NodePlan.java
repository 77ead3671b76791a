package org.nareva.config;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node to provision: its roster entry without keys, and its local configuration.
 *
 * @param apiDial API addresses that this node dials instead of the roster's, by member id
 * @param raftDial Raft addresses that this node dials instead of the roster's, by member id
 */
public record NodePlan(
    String id,
    Role role,
    String group,
    double weight,
    int maxPatientCount,
    @Nullable Endpoint api,
    @Nullable Endpoint raft,
    @Nullable HttpConfig http,
    Map<String, Address> apiDial,
    Map<String, Address> raftDial,
    @Nullable RecordsConfig records) {
  public static final String OPERATOR_ID = "operator";

  /** The address that the roster publishes, and the one that the node binds. */
  public record Endpoint(Address rosterAddress, Address listenAddress) {
    public Endpoint {
      rosterAddress.requireDialable();
    }

    public Endpoint(Address address) {
      this(address, address);
    }

    public static Endpoint allocateLoopback() {
      return new Endpoint(FreePorts.allocateAddress());
    }
  }

  public NodePlan {
    Member.requireId(id);
    apiDial = Map.copyOf(apiDial);
    raftDial = Map.copyOf(raftDial);
  }

  public static NodePlan createSite(
      String regionId, int index, double weight, RecordsConfig records) {
    String id = regionId + "-site-" + index;
    return new NodePlan(
        id, Role.SITE, regionId, weight, 0, null, null, null, Map.of(), Map.of(), records);
  }

  public static NodePlan createReplica(
      String groupId, int index, Endpoint api, Endpoint raft, Address httpListenAddress) {
    boolean isNational = groupId.equals(Roster.NATIONAL_GROUP);
    String id = groupId + (isNational ? "-" : "-replica-") + index;
    Role role = isNational ? Role.NATIONAL : Role.REGION;
    HttpConfig http = new HttpConfig(httpListenAddress, null, null);
    return new NodePlan(id, role, groupId, 0, 0, api, raft, http, Map.of(), Map.of(), null);
  }

  public static NodePlan createKeyHolder(int index, Endpoint api) {
    String id = "keyholder-" + index;
    return new NodePlan(id, Role.KEY_HOLDER, "", 0, 0, api, null, null, Map.of(), Map.of(), null);
  }

  public static NodePlan createOperator() {
    return new NodePlan(
        OPERATOR_ID, Role.OPERATOR, "", 0, 0, null, null, null, Map.of(), Map.of(), null);
  }

  Member createMember(Identity identity, KeyOrigin origin) {
    return new Member(
        id,
        role,
        group,
        weight,
        maxPatientCount,
        api == null ? null : api.rosterAddress(),
        raft == null ? null : raft.rosterAddress(),
        identity.getPublicSigningKey(),
        List.of(),
        new KeyMetadata(origin, ByteString.EMPTY));
  }

  public NodePlan withEndpoints(@Nullable Endpoint newApi, @Nullable Endpoint newRaft) {
    return new NodePlan(
        id,
        role,
        group,
        weight,
        maxPatientCount,
        newApi,
        newRaft,
        http,
        apiDial,
        raftDial,
        records);
  }

  public NodePlan withHttp(HttpConfig newHttp) {
    return new NodePlan(
        id, role, group, weight, maxPatientCount, api, raft, newHttp, apiDial, raftDial, records);
  }

  public NodePlan withDial(Map<String, Address> newApiDial, Map<String, Address> newRaftDial) {
    return new NodePlan(
        id,
        role,
        group,
        weight,
        maxPatientCount,
        api,
        raft,
        http,
        newApiDial,
        newRaftDial,
        records);
  }

  public NodePlan withMaxPatientCount(int count) {
    return new NodePlan(
        id, role, group, weight, count, api, raft, http, apiDial, raftDial, records);
  }

  public NodePlan withRecords(double newWeight, RecordsConfig newRecords) {
    return new NodePlan(
        id,
        role,
        group,
        newWeight,
        maxPatientCount,
        api,
        raft,
        http,
        apiDial,
        raftDial,
        newRecords);
  }
}
