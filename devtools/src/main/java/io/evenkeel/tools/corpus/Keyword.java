package io.evenkeel.tools.corpus;

import java.util.List;
import java.util.stream.IntStream;

/** The keyword fields. A listing holds a value of each as its position in {@link #names()}. */
@SuppressWarnings("ImmutableEnumChecker") // Every list of names is unmodifiable.
public enum Keyword {
  EMPLOYER("employer", employers()),
  CATEGORY("category", Topic.CATEGORIES),
  SPECIALTY("specialty", Topic.SPECIALTIES),
  JOB_TYPE("job_type", List.of("Full-time", "Part-time", "Contract", "Temporary", "Internship")),
  CITY("city", Place.ALL.stream().map(Place::name).toList());

  private final String field;
  private final List<String> names;

  Keyword(String field, List<String> names) {
    this.field = field;
    this.names = names;
  }

  public String field() {
    return field;
  }

  public List<String> names() {
    return names;
  }

  public int of(Advert job) {
    return switch (this) {
      case EMPLOYER -> job.employer();
      case CATEGORY -> job.category();
      case SPECIALTY -> job.specialty();
      case JOB_TYPE -> job.jobType();
      case CITY -> job.city();
    };
  }

  private static List<String> employers() {
    var kinds = List.of("Group", "Inc", "Partners", "Services", "Industries", "Holdings", "Co");
    return IntStream.range(0, 20_000)
        .mapToObj(i -> Vocabulary.capitalized(120_000 + i) + " " + kinds.get(i % kinds.size()))
        .toList();
  }
}
