package org.tamberlane.campaign;

import java.util.List;

/**
 * The traffic that a campaign wants. Lists are ANDed, the values in one list are ORed, and an empty list restricts
 * nothing. Countries are upper-case ISO 3166-1 alpha-3 codes. Other text is as the user spelled it, so a matcher folds
 * case itself.
 *
 * @param properties site domains and app bundles
 * @param categories content categories of the site or app
 * @param segments each a {@link Segment#entry}, as are the blocked ones
 * @param hoursOfWeek hours in the campaign's zone, from 0 (Monday 00:00 to 01:00) to 167
 * @param users its audiences, and the frequency caps that JSON shows beside the targeting
 */
public record Targeting(
        List<String> countries,
        List<String> blockedCountries,
        List<String> regions,
        List<String> cities,
        List<DeviceType> deviceTypes,
        List<String> operatingSystems,
        List<String> properties,
        List<String> blockedProperties,
        List<String> categories,
        List<String> blockedCategories,
        List<String> segments,
        List<String> blockedSegments,
        List<String> exchanges,
        List<String> deals,
        List<Integer> hoursOfWeek,
        UserRules users) {

    public static final Targeting EVERYTHING = new Targeting(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            UserRules.NONE);

    public Targeting withUsers(UserRules rules) {
        return new Targeting(
                countries,
                blockedCountries,
                regions,
                cities,
                deviceTypes,
                operatingSystems,
                properties,
                blockedProperties,
                categories,
                blockedCategories,
                segments,
                blockedSegments,
                exchanges,
                deals,
                hoursOfWeek,
                rules);
    }

    /** The device types of AdCOM, in the order of their codes. */
    public enum DeviceType {
        MOBILE,
        COMPUTER,
        TV,
        PHONE,
        TABLET,
        CONNECTED_DEVICE,
        SET_TOP_BOX,
        OUT_OF_HOME;

        /** The value of {@code device.devicetype}. */
        public int code() {
            return ordinal() + 1;
        }
    }
}
