package org.nareva.bench.control;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.config.Role;

/** One child process and the nodes that it hosts. Only sites share a process. */
public record ProcessPlan(String name, Role role, String groupId, List<String> nodeIds) {
  public ProcessPlan {
    Stream.concat(Stream.of(name), nodeIds.stream())
        .forEach(
            id ->
                Preconditions.checkArgument(
                    id.matches("[a-z][a-z0-9-]{0,63}"), "invalid name \"%s\"", id));
  }

  public static ProcessPlan createSingle(String nodeId, Role role, String groupId) {
    return new ProcessPlan(nodeId, role, groupId, List.of(nodeId));
  }
}
