package io.evenkeel.coordinator;

import io.microraft.RaftEndpoint;

/**
 * A coordinator with one particular store.
 *
 * @param index its position among the cluster's coordinator addresses
 * @param storeId zero for the store that the cluster was created with, and random for later ones
 */
record RaftMember(int index, long storeId) implements RaftEndpoint {
  static String name(int index) {
    return "coordinator-" + index;
  }

  @Override
  public Object getId() {
    return name(index) + "/" + Long.toHexString(storeId);
  }
}
