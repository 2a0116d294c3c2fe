package io.evenkeel.tasks;

/** The work of a task. */
public interface TaskWork {
  /** OpenSearch's name for this kind of work. */
  String action();

  String description();

  /** How far it has got, as JSON. Any thread may ask, and the answer must not block. */
  String progress();

  /** Does the work, and returns its result or its failure as JSON. */
  String run(Task task);
}
