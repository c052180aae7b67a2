# Background work yields, and a brake bounds it
