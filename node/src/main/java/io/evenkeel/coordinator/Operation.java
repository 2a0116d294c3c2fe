package io.evenkeel.coordinator;

import io.evenkeel.map.Command;
import io.evenkeel.map.MapState;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import java.util.Collection;
import java.util.List;

/** What an entry of the Raft log holds. */
sealed interface Operation {
  /** Commands for the map. An empty batch starts each term, and serves as a read. */
  record Batch(List<Command> commands) implements Operation {
    static final Batch EMPTY = new Batch(List.of());
  }

  /** The first entry of a refounded group: the state that it inherits. */
  record Inherit(MapState.Snapshot state) implements Operation {}

  /** A change of the roster, which Raft itself applies. */
  record Enrol(
      List<RaftMember> members,
      List<RaftMember> voters,
      RaftMember subject,
      MembershipChangeMode mode)
      implements Operation, UpdateRaftGroupMembersOp {

    /** The roster that it makes, as the entry of that index. */
    Roster roster(long logIndex) {
      return new Roster(logIndex, members, voters);
    }

    @Override
    public Collection<RaftEndpoint> getMembers() {
      return roster(0).getMembers();
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
      return roster(0).getVotingMembers();
    }

    @Override
    public RaftEndpoint getEndpoint() {
      return subject;
    }

    @Override
    public MembershipChangeMode getMode() {
      return mode;
    }
  }

  /** One of ours as it is, or MicroRaft's own roster change as one of ours. */
  static Operation of(Object operation) {
    if (operation instanceof UpdateRaftGroupMembersOp change) {
      return new Enrol(
          Roster.membersOf(change.getMembers()),
          Roster.membersOf(change.getVotingMembers()),
          (RaftMember) change.getEndpoint(),
          change.getMode());
    }
    return (Operation) operation;
  }
}
