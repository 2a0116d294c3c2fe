package io.evenkeel.tools.corpus;

/** Where the words of a corpus's listings come from. */
public sealed interface Author permits MadeUpTexts, RealTexts {
  /**
   * The part of a listing that depends on its author. {@code rest} draws whatever else near-copies
   * of this text have in common.
   */
  final class Draft {
    final int employer;
    final Topic topic;
    final int[] title;
    final Lazy<int[]> description;
    final Dice rest;

    Draft(int employer, Topic topic, int[] title, Lazy<int[]> description, Dice rest) {
      this.employer = employer;
      this.topic = topic;
      this.title = title;
      this.description = description;
      this.rest = rest;
    }
  }

  Spelling spelling();

  /** The mean length of a description, in words. */
  int words();

  /** The same for the same arguments. A later revision differs in a few words. */
  Draft draft(long seed, long number, long revision);
}
