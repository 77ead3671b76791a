package org.nareva.experiments.pairwise;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import org.nareva.masking.Keystream;

/**
 * Which sites share a mask and hold each other's shares: a ring in pseudorandom order, in which a
 * site is adjacent to the nearest {@code neighborCount / 2} on each side (a Harary graph).
 */
final class MaskGraph {
  /** The {@code neighborCount} of the complete graph. */
  static final int COMPLETE = Integer.MAX_VALUE - 1;

  private final MutableGraph<Integer> graph = GraphBuilder.undirected().build();
  private final int threshold;

  MaskGraph(SortedSet<Integer> sites, int neighborCount, ByteString seed) {
    List<Integer> ring = new ArrayList<>(sites);
    Collections.shuffle(ring, Keystream.fromSeed(seed.toByteArray(), "nareva/pairwise/graph/v1"));
    int maxDistance = Math.min(neighborCount, ring.size()) / 2;
    for (int index = 0; index < ring.size(); index++) {
      for (int distance = 1; distance <= maxDistance; distance++) {
        graph.putEdge(ring.get(index), ring.get((index + distance) % ring.size()));
      }
    }
    threshold =
        neighborCount >= ring.size() - 1 ? computeQuorum(ring.size()) : neighborCount / 2 + 1;
  }

  /** Returns the smallest count above two thirds of {@code siteCount}. */
  static int computeQuorum(int siteCount) {
    return 2 * siteCount / 3 + 1;
  }

  /** Returns the shares that recover a secret: a quorum, or a majority of a sparse neighborhood. */
  int getThreshold() {
    return threshold;
  }

  Set<Integer> getNeighbors(int site) {
    return graph.adjacentNodes(site);
  }

  /** Returns the holders of the shares of {@code site}, itself included. */
  Set<Integer> listHolders(int site) {
    Set<Integer> holders = new HashSet<>(getNeighbors(site));
    holders.add(site);
    return holders;
  }

  /** If {@code sites} are not connected, unmasking reveals the sum of each component. */
  boolean isConnected(Set<Integer> sites) {
    var subgraph = Graphs.inducedSubgraph(graph, sites);
    return Graphs.reachableNodes(subgraph, sites.iterator().next()).size() == sites.size();
  }
}
