package io.evenkeel.coordinator;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Raft group's members from one log index on. Those that do not vote are catching up. */
record Roster(long logIndex, List<RaftMember> members, List<RaftMember> voters)
    implements RaftGroupMembersView {

  static Roster founding(List<RaftMember> members) {
    return new Roster(0, members, members);
  }

  static Roster of(RaftGroupMembersView view) {
    return of(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  static Roster of(
      long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    return new Roster(logIndex, membersOf(members), membersOf(voters));
  }

  static List<RaftMember> membersOf(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(RaftMember.class::cast).toList();
  }

  /** The member that stands for that coordinator, if any does. */
  @Nullable RaftMember at(int index) {
    return members.stream().filter(member -> member.index() == index).findAny().orElse(null);
  }

  @Override
  public long getLogIndex() {
    return logIndex;
  }

  @Override
  public Collection<RaftEndpoint> getMembers() {
    return List.copyOf(members);
  }

  @Override
  public Collection<RaftEndpoint> getVotingMembers() {
    return List.copyOf(voters);
  }
}
