package io.evenkeel.replication;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ExitNotice;
import java.util.List;

/**
 * Sends an {@link ExitNotice} once this server's process has exited, and never before. Neighbours
 * then need not wait for its leases to end. A broken or refused connection is no such proof, since
 * a firewall can make either.
 */
public interface ExitWatch {
  long secret();

  /** Names those who are to get the notice, in place of any earlier ones. It does not block. */
  void notifyOnExit(List<Address> neighbours);
}
