package io.evenkeel.placement;

import io.evenkeel.map.MapSource;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Window;
import io.evenkeel.placement.moves.MoveDriver;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.replication.Placer;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.HashMap;

/** Gives the tests of other packages the placer that a leader has. */
public final class Admitters {
  private Admitters() {}

  public static Placer beside(
      MoveDriver moves, MoveDriver.Tools tools, MapSource maps, Ledger ledger, Network network) {
    return new Admitter(
        tools.loop(),
        maps,
        moves,
        placing(tools.loop(), tools.loads(), ledger, new Shortages(tools.loop())),
        tools.tickets(),
        new Passes(tools.loop(), network, maps, () -> SteeredWords.NONE, 1));
  }

  static Placing placing(Loop loop, Loads loads, Ledger ledger, Shortages shortages) {
    var windows = new HashMap<Long, Window>();
    return new Placing(
        loads,
        ledger,
        shortages,
        new BalanceWaits(loop, () -> {}),
        index ->
            windows.computeIfAbsent(
                index, _ -> new Window(loop, () -> Duration.ofMillis(20), () -> Duration.ZERO)));
  }
}
