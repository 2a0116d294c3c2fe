package io.evenkeel.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Outcome;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Keeps a leader whose map may be old from giving a group's next epoch a second meaning. A server
 * that was cut off and evicted still runs in the epoch that such a map has, and would evict those
 * that went on without it.
 *
 * @param unheard whether a server has yet to {@linkplain Vouchers vouch} for the map
 */
record UnvouchedEpochs(ClusterMap map, IntPredicate unheard) {
  /** Passes on all but the commands that must wait, whose outcome is then unknown. */
  CompletableFuture<CoordinatorCalls.Reply> submit(
      List<Command> commands,
      Function<List<Command>, CompletableFuture<CoordinatorCalls.Reply>> log) {
    List<Boolean> held = commands.stream().map(this::mustWait).toList();
    if (!held.isEmpty() && !held.contains(false)) {
      return completedFuture(new CoordinatorCalls.NotLeader(-1));
    }
    var passed = new ArrayList<>(commands);
    passed.removeIf(this::mustWait);
    if (map.featureLevel() >= CatalogHistory.LEVEL
        && passed.stream().anyMatch(this::evictsUnheard)) {
      passed.add(new Command.NoteAbsence());
    }
    if (passed.equals(commands)) {
      return log.apply(commands);
    }
    return log.apply(passed)
        .thenApply(
            reply ->
                reply instanceof CoordinatorCalls.Done(List<Outcome> outcomes)
                    ? inPlace(outcomes.iterator(), held)
                    : reply);
  }

  private static CoordinatorCalls.Reply inPlace(Iterator<Outcome> outcomes, List<Boolean> held) {
    var all = new ArrayList<Outcome>();
    held.forEach(waits -> all.add(waits ? new Outcome.Unknown() : outcomes.next()));
    return new CoordinatorCalls.Done(all);
  }

  /** A majority goes ahead, or one dead server would stop writes after a power cut. */
  private boolean mustWait(Command command) {
    List<Integer> inSync = changedSet(command);
    return !inSync.isEmpty() && 2 * inSync.stream().filter(unheard::test).count() >= inSync.size();
  }

  private boolean evictsUnheard(Command command) {
    return command instanceof Command.ChangeGroup change
        && changedSet(change).stream()
            .filter(unheard::test)
            .anyMatch(id -> change.inSync().stream().noneMatch(run -> run.server() == id));
  }

  /**
   * The servers of the in-sync set that the command would replace. A restart has heard them all.
   */
  private List<Integer> changedSet(Command command) {
    return command instanceof Command.ChangeGroup change
            && !change.recovery()
            && change.group() < map.groups().size()
            && map.group(change.group()).epoch() == change.epoch()
        ? map.group(change.group()).inSyncServers()
        : List.of();
  }
}
