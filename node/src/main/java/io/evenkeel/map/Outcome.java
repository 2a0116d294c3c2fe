package io.evenkeel.map;

import io.evenkeel.wire.Since;

/** What became of a command. */
public sealed interface Outcome {
  /** The map is as the command asked, at that version. */
  record Applied(long version) implements Outcome {}

  /**
   * The command did not fit the map of that version. An earlier copy of it may have been applied,
   * so the map, not this, says where things stand.
   */
  record Rejected(long version, Reason reason, String detail) implements Outcome {}

  /**
   * This copy of the command was not logged, since it may go against a later request's {@link
   * Intent}. That version has every change that the leader had taken.
   */
  @Since(Command.NoteIntent.LEVEL)
  record Late(long version) implements Outcome {}

  /** No leader answered in time. The command may yet be applied. */
  record Unknown() implements Outcome {}

  /** Why a command was rejected. */
  enum Reason {
    /** The map has moved on from what the command expected. */
    CONFLICT,
    /** An order named another version. {@link RemoteCoordinators} sends it again. */
    OUTDATED,
    /** It names a server or index that does not exist. */
    NOT_FOUND,
    /** An index is in the way of the one to create. */
    EXISTS,
    /** A group would restart from a log that lacks {@linkplain Commits committed} writes. */
    ROLLED_BACK,
    /** It would break a rule of the map. */
    INVALID
  }
}
