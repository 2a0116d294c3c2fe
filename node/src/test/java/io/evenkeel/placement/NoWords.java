package io.evenkeel.placement;

import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.steering.SteeredWords;

/** The counts of a server with no listings. */
public final class NoWords implements Ledger.Counts {
  @Override
  public int count(long word) {
    return 0;
  }

  @Override
  public int[] counts(SteeredWords list) {
    return new int[list.size()];
  }

  @Override
  public int[] mostOutside(SteeredWords list) {
    return new int[0];
  }
}
