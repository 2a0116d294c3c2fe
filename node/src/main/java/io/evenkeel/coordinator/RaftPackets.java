package io.evenkeel.coordinator;

import io.evenkeel.coordinator.RaftPacket.Append;
import io.evenkeel.coordinator.RaftPacket.AppendRefused;
import io.evenkeel.coordinator.RaftPacket.Appended;
import io.evenkeel.coordinator.RaftPacket.Ballot;
import io.evenkeel.coordinator.RaftPacket.Candidacy;
import io.evenkeel.coordinator.RaftPacket.Install;
import io.evenkeel.coordinator.RaftPacket.Sequence;
import io.evenkeel.coordinator.RaftPacket.WantSnapshot;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** Translates between MicroRaft's messages and our records. */
final class RaftPackets {
  static final String GROUP = "map";

  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  /** An append takes no further entry once it has this much. */
  private static final long FULL_APPEND_BYTES = 4 << 20;

  private RaftPackets() {}

  static RaftPacket pack(RaftMember to, RaftMessage message) {
    return new RaftPacket((RaftMember) message.getSender(), to, message.getTerm(), bodyOf(message));
  }

  private static RaftPacket.Body bodyOf(RaftMessage message) {
    return switch (message) {
      case AppendEntriesRequest m ->
          new Append(
              new Position(m.getPreviousLogTerm(), m.getPreviousLogIndex()),
              m.getCommitIndex(),
              firstOf(m.getLogEntries()),
              new Sequence(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case AppendEntriesSuccessResponse m ->
          new Appended(
              m.getLastLogIndex(),
              new Sequence(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse m ->
          new AppendRefused(
              m.getExpectedNextIndex(),
              new Sequence(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case InstallSnapshotRequest m ->
          new Install(
              m.isSenderLeader(),
              new Position(m.getSnapshotTerm(), m.getSnapshotIndex()),
              Roster.of(m.getGroupMembersView()),
              Roster.membersOf(m.getSnapshottedMembers()),
              m.getSnapshotChunk() == null ? null : Stored.Checkpoint.of(m.getSnapshotChunk()),
              new Sequence(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case InstallSnapshotResponse m ->
          new WantSnapshot(
              m.getSnapshotIndex(),
              new Sequence(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case PreVoteRequest m ->
          new Candidacy(true, new Position(m.getLastLogTerm(), m.getLastLogIndex()), true);
      case VoteRequest m ->
          new Candidacy(false, new Position(m.getLastLogTerm(), m.getLastLogIndex()), m.isSticky());
      case PreVoteResponse m -> new Ballot(true, m.isGranted());
      case VoteResponse m -> new Ballot(false, m.isGranted());
      default -> throw new IllegalArgumentException("leadership is never handed over: " + message);
    };
  }

  /**
   * MicroRaft counts an append's entries, and not their bytes. A follower acknowledges and commits
   * no further than the last one that it was sent, and is then sent the rest.
   */
  private static List<Stored.Entry> firstOf(List<LogEntry> entries) {
    var first = new ArrayList<Stored.Entry>();
    long bytes = 0;
    for (LogEntry entry : entries) {
      bytes += first.isEmpty() ? 0 : RecordFile.Encoded.of(first.getLast()).bytes();
      if (bytes >= FULL_APPEND_BYTES) {
        break;
      }
      first.add(Stored.Entry.of(entry));
    }
    return first;
  }

  static RaftMessage unpack(RaftPacket packet) {
    RaftMember from = packet.from();
    int term = packet.term();
    return switch (packet.body()) {
      case Append append -> append(from, term, append);
      case Appended appended -> appended(from, term, appended);
      case AppendRefused refused -> refused(from, term, refused);
      case Install install -> install(from, term, install);
      case WantSnapshot want -> want(from, term, want);
      case Candidacy candidacy when candidacy.trial() -> preVote(from, term, candidacy);
      case Candidacy candidacy -> vote(from, term, candidacy);
      case Ballot ballot when ballot.trial() -> preBallot(from, term, ballot);
      case Ballot ballot -> ballot(from, term, ballot);
    };
  }

  private static RaftMessage append(RaftMember from, int term, Append body) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setPreviousLogTerm(body.previous().term())
        .setPreviousLogIndex(body.previous().index())
        .setCommitIndex(body.commitIndex())
        .setLogEntries(List.copyOf(body.entries()))
        .setQuerySequenceNumber(body.sequence().query())
        .setFlowControlSequenceNumber(body.sequence().flow())
        .build();
  }

  private static RaftMessage appended(RaftMember from, int term, Appended body) {
    return MODELS
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setLastLogIndex(body.lastIndex())
        .setQuerySequenceNumber(body.sequence().query())
        .setFlowControlSequenceNumber(body.sequence().flow())
        .build();
  }

  private static RaftMessage refused(RaftMember from, int term, AppendRefused body) {
    return MODELS
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setExpectedNextIndex(body.expectedIndex())
        .setQuerySequenceNumber(body.sequence().query())
        .setFlowControlSequenceNumber(body.sequence().flow())
        .build();
  }

  private static RaftMessage install(RaftMember from, int term, Install body) {
    return MODELS
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setSenderLeader(body.fromLeader())
        .setSnapshotTerm(body.position().term())
        .setSnapshotIndex(body.position().index())
        .setTotalSnapshotChunkCount(1)
        .setSnapshotChunk(body.checkpoint() == null ? null : body.checkpoint().chunk())
        .setSnapshottedMembers(List.copyOf(body.holders()))
        .setGroupMembersView(body.roster())
        .setQuerySequenceNumber(body.sequence().query())
        .setFlowControlSequenceNumber(body.sequence().flow())
        .build();
  }

  private static RaftMessage want(RaftMember from, int term, WantSnapshot body) {
    return MODELS
        .createInstallSnapshotResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setSnapshotIndex(body.index())
        .setRequestedSnapshotChunkIndex(0)
        .setQuerySequenceNumber(body.sequence().query())
        .setFlowControlSequenceNumber(body.sequence().flow())
        .build();
  }

  private static RaftMessage preVote(RaftMember from, int term, Candidacy body) {
    return MODELS
        .createPreVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setLastLogTerm(body.last().term())
        .setLastLogIndex(body.last().index())
        .build();
  }

  private static RaftMessage vote(RaftMember from, int term, Candidacy body) {
    return MODELS
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setLastLogTerm(body.last().term())
        .setLastLogIndex(body.last().index())
        .setSticky(body.sticky())
        .build();
  }

  private static RaftMessage preBallot(RaftMember from, int term, Ballot body) {
    return MODELS
        .createPreVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setGranted(body.granted())
        .build();
  }

  private static RaftMessage ballot(RaftMember from, int term, Ballot body) {
    return MODELS
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(from)
        .setTerm(term)
        .setGranted(body.granted())
        .build();
  }
}
