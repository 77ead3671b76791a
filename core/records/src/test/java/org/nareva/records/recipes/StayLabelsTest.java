package org.nareva.records.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.records.recipes.Patient.Emergency;
import org.nareva.records.recipes.StayLabels.Labelled;
import org.nareva.records.recipes.Visit.Discharge;

class StayLabelsTest {
  private static final int EXPORT_DAY = 1000;

  /**
   * A visit is START:END[:DISCHARGE][/PARENT], with a leading + if elective. A label is
   * readmitted/died.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          day 30 counts                  | 1:5 35:36                 |     | 1/0 0/0
          day 31 does not                | 1:5 36:37                 |     | 0/0 0/0
          next day is a readmission      | 1:5 6:9                   |     | 1/0 0/0
          same day continues             | 1:5 5:9 39:40             |     | 1/0 0/0
          day after a transfer continues | 1:5:TRANSFER 6:9          |     | 0/0
          transfer to another hospital   | 1:5:TRANSFER 12:14        |     | TRANSFER 0/0
          nested ward visit              | 1:20 2:3:TRANSFER 22:23   |     | 1/0 0/0
          ward without an end            | 1:20 2:                   |     | 0/0
          transfer and discharge one day | 1:5:TRANSFER 5:5:OTHER    |     | 0/0
          planned readmission            | 1:5 +10:12                |     | 0/0 0/0
          unplanned after a planned one  | 1:5 +10:12 20:21          |     | 0/0 1/0 0/0
          planned transfer               | 1:5 10:12:TRANSFER +12:15 |     | 1/0 0/0
          death in the stay              | 1:5:DIED                  |     | DIED
          death on the day of discharge  | 1:5                       | 5   | DIED
          death in the readmission       | 1:5 10:12:DIED            |     | 1/1 DIED
          death on day 30                | 1:5                       | 35  | 0/1
          death on day 31                | 1:5                       | 36  | 0/0
          death without a date           | 1:5 100:105               | ?   | 0/0 0/?
          against advice                 | 1:5 9:10:AGAINST_ADVICE   |     | 1/0 AGAINST_ADVICE
          full follow-up                 | 965:970                   |     | 0/0
          early readmission is censored  | 965:971 975:976           |     | SHORT_FOLLOW_UP SHORT_FOLLOW_UP
          open readmission               | 965:970 990:              |     | 1/0 NOT_ENDED
          end after the export           | 990:1001                  |     | NOT_ENDED
          admission after the export     | 965:970 1001:1002         |     | 0/0
          old visit without an end       | 1: 100:105                |     | NOT_ENDED 0/0
          visit after a death            | 1:2 10:15:DIED 15:17      |     | 1/1 DIED
          death on a ward                | 1:2 9:15 10:12:DIED/9:15  |     | 1/1 DIED
          ward ends with the stay        | 1:5:OTHER 2:5:TRANSFER    |     | 0/0
          ward hides no transfer         | 1:5:TRANSFER 2:5:OTHER    |     | TRANSFER
          part on the last day           | 1:5:OTHER 5:5:TRANSFER/1:5:OTHER | | 0/0
          part that is closed late       | 1:5:AGAINST_ADVICE 2:9:OTHER/1:5:AGAINST_ADVICE | | AGAINST_ADVICE
          part of an open visit          | 1: 1:5:OTHER/1: 7:9/1:    |     | NOT_ENDED
          part after its parent's end    | 1:5 20:22/1:5             |     | 1/0 0/0
          interim bills                  | 1:5:NOT_ENDED 6:9:OTHER   |     | 0/0
          still a patient                | 1:5:NOT_ENDED             |     | NOT_ENDED
          wards of an open stay          | 1::NOT_ENDED 3:6 10:12    |     | NOT_ENDED
          discharge after an open stay   | 1::NOT_ENDED 50:55:OTHER  |     | NOT_ENDED 0/0
          stay that was never closed     | 1::NOT_ENDED 400:405      |     | NOT_ENDED 0/0
          ward that was never closed     | 1:20 2::NOT_ENDED 30:31   |     | 1/0 0/0
          month of death is much later   | 1:5                       | 400-430 | 0/0
          month of death within 30 days  | 1:5                       | 6-35 | 0/1
          month of death around day 30   | 1:5                       | 20-50 | 0/?
          duplicate                      | 1:5 1:5                   |     | 0/0
          """)
  void labelsStays(String description, String visits, String death, String expected) {
    List<Visit> parsed = List.of(visits.split(" ")).stream().map(this::parseVisit).toList();
    var patient = new Patient("1", 1950, "", parseDeath(death), parsed, List.of());
    assertThat(describeResults(patient)).isEqualTo(expected);
  }

  @Test
  void countsOnlyTheYearBeforeTheAdmission() {
    List<Visit> visits = List.of(parseVisit("34:34"), parseVisit("35:36"), parseVisit("400:405"));
    List<Emergency> emergencies =
        Stream.of(34, 35, 399, 400, 410).map(day -> new Emergency(day, day)).toList();
    var patient = new Patient("1", 1950, "", null, visits, emergencies);
    var last = (Labelled) StayLabels.labelStays(patient, EXPORT_DAY).getLast();
    assertThat(last.priorStayCount()).isEqualTo(1);
    assertThat(last.priorEmergencyCount()).isEqualTo(2);
  }

  @Test
  void omitsTheEmergencyVisitThatLedToTheAdmission() {
    List<Emergency> emergencies = List.of(new Emergency(390, 391), new Emergency(399, 400));
    var patient = new Patient("1", 1950, "", null, List.of(parseVisit("400:405")), emergencies);
    var stay = (Labelled) StayLabels.labelStays(patient, EXPORT_DAY).getFirst();
    assertThat(stay.priorEmergencyCount()).isEqualTo(1);
  }

  @Test
  void ignoresTheOrderOfVisits() {
    var random = new Random(7);
    for (int trial = 0; trial < 500; trial++) {
      List<Visit> visits = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        int startDay = random.nextInt(20);
        visits.add(
            new Visit(
                "v" + index,
                "",
                startDay,
                startDay + random.nextInt(3),
                random.nextBoolean(),
                List.of(Discharge.values()).get(random.nextInt(Discharge.values().length)),
                List.of(),
                List.of()));
      }
      var patient = new Patient("1", 1950, "", null, visits, List.of());
      String expected = describeResults(patient);
      Collections.shuffle(visits, random);
      assertThat(describeResults(patient)).isEqualTo(expected);
    }
  }

  private static String describeResults(Patient patient) {
    return StayLabels.labelStays(patient, EXPORT_DAY).stream()
        .map(
            result ->
                result instanceof Labelled labelled
                    ? (labelled.isReadmitted() ? "1/" : "0/")
                        + (labelled.hasDied() == null ? "?" : labelled.hasDied() ? "1" : "0")
                    : result.toString())
        .collect(Collectors.joining(" "));
  }

  private static Death parseDeath(String text) {
    if (text == null || text.equals("?")) {
      return text == null ? null : Death.UNDATED;
    }
    List<Integer> days = Stream.of(text.split("-", -1)).map(Integer::valueOf).toList();
    return new Death(days.getFirst(), days.getLast());
  }

  private Visit parseVisit(String text) {
    String[] idAndParent = text.split("/", -1);
    String[] parts = idAndParent[0].split(":", -1);
    return new Visit(
        idAndParent[0],
        idAndParent.length > 1 ? idAndParent[1] : "",
        Integer.parseInt(parts[0]),
        parts[1].isEmpty() ? null : Integer.valueOf(parts[1]),
        text.startsWith("+"),
        parts.length > 2 ? Discharge.valueOf(parts[2]) : Discharge.UNSTATED,
        List.of(),
        List.of());
  }
}
