package io.evenkeel.replication.client;

import io.evenkeel.runtime.Permit;

/** The permit of a part that has several clients' writes. Its state is the worst of theirs. */
interface SharedPermit extends Permit {
  /** Whether some client still wants to know the outcome, even if another has hung up. */
  boolean anyWaits();
}
