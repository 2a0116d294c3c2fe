package io.evenkeel.tools.simulate;

import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.bank.Teller;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;

/** What a ledger and its teller need of a server that is only a table of one index's counts. */
public abstract class ModelServer implements Ledger.Counts, Teller.Host {
  private long changes;

  /** The counted words that the list lacks. */
  protected abstract LongStream outside(SteeredWords list);

  /** Notes that a listing has come, gone or changed. */
  public void changed() {
    changes++;
  }

  @Override
  public long changes() {
    return changes;
  }

  @Override
  public int[] mostOutside(SteeredWords list) {
    int[] bySpace = new int[WordKeys.SPACES];
    bySpace[0] = outside(list).mapToInt(this::count).max().orElse(0);
    return bySpace;
  }

  @Override
  public List<Long> unlisted(SteeredWords list, LongToIntFunction fromCount) {
    int least = fromCount.applyAsInt(0);
    return outside(list).filter(word -> count(word) >= least).boxed().toList();
  }

  @Override
  public boolean isExact() {
    return true;
  }

  @Override
  public Role role() {
    return Role.SHARING;
  }

  @Override
  public long moved() {
    return 0;
  }
}
