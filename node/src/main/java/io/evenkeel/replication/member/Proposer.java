package io.evenkeel.replication.member;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a group's commands to the coordinators, one at a time. The map shows what came of them. */
public final class Proposer {
  private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);
  private static final long PATIENCE = 500 * Timing.MILLI;
  private static final long PATIENCE_WITH_OPERATOR = 5 * Timing.SECOND;

  private final Host host;
  private @Nullable Command last;
  private long sentNanos;
  private boolean waiting;
  private @Nullable Command rolledBack;

  public Proposer(Host host) {
    this.host = host;
  }

  /** Proposes an in-sync set for the group's next epoch. */
  public void change(Group group, int leader, List<Replica> inSync, String why) {
    host.loop.requireInLoop();
    propose(group, new Command.ChangeGroup(group.id(), group.epoch(), leader, inSync, false), why);
  }

  /** Proposes that the group go on from the log here, whose listings name those owners. */
  public void recover(Group group, List<Integer> owners, LogPosition end, String why) {
    host.loop.requireInLoop();
    propose(group, new Command.Recover(group.id(), group.epoch(), host.self, owners, end), why);
  }

  void propose(Group group, Command command, String why) {
    host.loop.requireInLoop();
    if (!command.equals(last)) {
      LOG.info("Group {} at epoch {}: {}", group.id(), group.epoch(), why);
    }
    submit(command);
  }

  /** Submits the command, unless the same one is under way or was answered a moment ago. */
  public void submit(Command command) {
    host.loop.requireInLoop();
    long patience = command.equals(rolledBack) ? PATIENCE_WITH_OPERATOR : PATIENCE;
    if (command.equals(last) && (waiting || host.now() - sentNanos < patience)) {
      return;
    }
    last = command;
    sentNanos = host.now();
    waiting = true;
    host.parts
        .coordinators()
        .submit(command)
        .thenAcceptAsync(outcome -> answered(command, outcome), host.loop);
  }

  private void answered(Command command, Outcome outcome) {
    waiting = waiting && !command.equals(last);
    if (outcome instanceof Outcome.Rejected rejected
        && rejected.reason() == Outcome.Reason.ROLLED_BACK
        && command instanceof Command.Recover recover
        && !command.equals(rolledBack)) {
      rolledBack = command;
      LOG.error(
          "Group {} is down: every copy lacks writes that it had committed. Start its servers on"
              + " their newest disks, or use accept-rollback to go on without those writes",
          recover.group());
    }
  }
}
