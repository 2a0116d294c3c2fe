package board;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.hibernate.cfg.Configuration;
import org.hibernate.search.backend.elasticsearch.ElasticsearchExtension;
import org.hibernate.search.engine.backend.types.Aggregable;
import org.hibernate.search.engine.backend.types.Sortable;
import org.hibernate.search.engine.search.aggregation.AggregationKey;
import org.hibernate.search.mapper.orm.Search;
import org.hibernate.search.mapper.orm.session.SearchSession;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.FullTextField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.GenericField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.Indexed;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.KeywordField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.ScaledNumberField;

/**
 * A job board on Hibernate Search, with its defaults. It takes a cluster's URL, and prints what
 * each step gives.
 */
public class Board {
  @Entity(name = "Job")
  @Indexed
  public static class Job {
    @Id long id;
    @FullTextField String title;

    @KeywordField(aggregable = Aggregable.YES)
    String city;

    @ScaledNumberField(decimalScale = 2, sortable = Sortable.YES)
    BigDecimal pay;

    @GenericField(sortable = Sortable.YES)
    Instant posted;

    static Job of(int n) {
      var job = new Job();
      job.id = n;
      job.title = n % 3 == 0 ? "head chef" : "night nurse";
      job.city = n % 4 == 0 ? "Leeds" : "York";
      job.pay = BigDecimal.valueOf(2000 - n, 2);
      job.posted = Instant.ofEpochSecond(n);
      return job;
    }

    @Override
    public String toString() {
      return "j" + id;
    }
  }

  public static void main(String[] args) throws InterruptedException {
    var settings =
        new Configuration()
            .addAnnotatedClass(Job.class)
            .setProperty("hibernate.connection.url", "jdbc:h2:mem:board")
            .setProperty("hibernate.hbm2ddl.auto", "create")
            .setProperty("hibernate.search.backend.uris", args[0]);
    try (var factory = settings.buildSessionFactory();
        var session = factory.openSession()) {
      factory.inTransaction(
          writing -> {
            for (int n = 0; n < 12; n++) {
              writing.persist(Job.of(n));
            }
          });
      SearchSession search = Search.session(session);
      search.workspace().refresh();
      read(search);
      search.schemaManager().validate();
      factory.inTransaction(writing -> writing.remove(writing.find(Job.class, 1L)));
      search.massIndexer().startAndWait();
      show("massIndexer", search.search(Job.class).where(f -> f.matchAll()).fetchTotalHitCount());
    }
  }

  private static void read(SearchSession search) {
    var chefs =
        search
            .search(Job.class)
            .extension(ElasticsearchExtension.get())
            .where(f -> f.match().field("title").matching("chef"))
            .sort(f -> f.field("pay"))
            .toQuery();
    show("match", chefs.fetchHits(3));
    show(
        "explain",
        Math.round(
            1000 * chefs.explain(3L).getAsJsonObject("explanation").get("value").getAsDouble()));

    AggregationKey<Map<String, Long>> cities = AggregationKey.of("cities");
    show(
        "facet",
        search
            .search(Job.class)
            .where(f -> f.range().field("pay").atLeast(new BigDecimal("19.95")))
            .aggregation(cities, f -> f.terms().field("city", String.class))
            .fetch(0)
            .aggregation(cities));

    List<Job> all = new ArrayList<>();
    try (var scroll =
        search.search(Job.class).where(f -> f.matchAll()).sort(f -> f.field("posted")).scroll(5)) {
      for (var page = scroll.next(); page.hasHits(); page = scroll.next()) {
        all.addAll(page.hits());
      }
    }
    show("scroll", all);
  }

  private static void show(String step, Object result) {
    System.out.println("> " + step + ": " + result);
  }
}
