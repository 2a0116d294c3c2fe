package io.evenkeel.index.segment;

/**
 * The slots of a field of short texts, such as titles, by length. Few such texts have a term twice.
 * The score of any other follows from its length and from which terms it has, so the best are the
 * shortest, and those of one length tie.
 */
public interface ImpactOrder {
  /** This length stands for all longer ones too. */
  int LONGEST = 15;

  /** No text with that many distinct terms is shorter. */
  int shortest(int terms);

  /** Sets {@code out} to the slots of {@code in} whose text has that length. */
  void match(int length, Slots in, Slots out);

  /** How many slots have the term, or the pair, more than once, or -1 if that is not known. */
  int repeats(Postings term);

  /** Lists those of them that a set has, and counts them. */
  int repeats(Postings term, Slots among, int[] out);
}
