package io.evenkeel.replication.member;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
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

  private final Host host;
  private @Nullable Command last;
  private long sentNanos;
  private boolean waiting;

  public Proposer(Host host) {
    this.host = host;
  }

  /** Proposes an in-sync set for the group's next epoch. */
  public void change(Group group, int leader, List<Replica> inSync, String why) {
    propose(group, new Command.ChangeGroup(group.id(), group.epoch(), leader, inSync, false), why);
  }

  /** Proposes that the group go on from the log here, whose listings name those owners. */
  public void recover(Group group, List<Integer> owners, String why) {
    propose(group, new Command.Recover(group.id(), group.epoch(), host.self, owners), why);
  }

  private void propose(Group group, Command command, String why) {
    if (!command.equals(last)) {
      LOG.info("Group {} at epoch {}: {}", group.id(), group.epoch(), why);
    }
    submit(command);
  }

  /** Submits the command, unless the same one is under way or was answered a moment ago. */
  public void submit(Command command) {
    if (command.equals(last) && (waiting || host.now() - sentNanos < PATIENCE)) {
      return;
    }
    last = command;
    sentNanos = host.now();
    waiting = true;
    host.parts
        .coordinators()
        .submit(command)
        .thenRunAsync(() -> waiting = waiting && !command.equals(last), host.loop);
  }
}
